"""K19.
Input: all nodes lose power while the leader alone has logged one unacknowledged write. They
restart, and the old leader loses its disk between the recovery and the election.
(a) The write has 2 MB. (b) It has 100 bytes, and the old leader starts 7 s after the others.
Expected: (P1.3, P5.2) the two intact disks hold every commit, so the shard serves. The halt is a
documented limit of P5.2, but docs/internals/replication.md excludes (b): entries below 1 MiB are copied.
bb9feb3: in both variants the nodes log `the group is halted`, and need `cluster force`.
"""

import shutil
import signal
import time

from support import check_result, exit_with_status, start_call, start_s3_mock, wait_until
from support.manual_cluster import ServeCluster


def run_scenario(name, byte_count, start_delay):
    cluster = ServeCluster(start_s3_mock()).bootstrap_with_jobs()
    time.sleep(5)  # The first checkpoint, and the transfer to the preferred leader.
    leader_id, *follower_ids = cluster.list_nodes_leader_first()
    replica = cluster.open_replica(node_id=leader_id, timeout=3)
    replica.query("SELECT * FROM job")
    cluster.send_signal(signal.SIGSTOP, *follower_ids)
    start_call(
        replica.execute,
        f"INSERT INTO job VALUES ('pending', randomblob({byte_count}))",
        mode="script",
    )
    time.sleep(0.7)
    cluster.kill_nodes()
    replica.set_offline(True)
    cluster.start_nodes(*follower_ids)
    time.sleep(start_delay)
    cluster.start_nodes(leader_id)
    wait_until(lambda: cluster.read_log(leader_id).count("the node is listening") == 2)
    time.sleep(0.3)
    cluster.kill_nodes(leader_id)
    shutil.rmtree(cluster.get_disk(leader_id))
    cluster.start_nodes(leader_id)
    names = cluster.read_job_names(timeout=20)
    is_halted = "the group is halted" in cluster.read_log(follower_ids[0])
    check_result(name, names[0] == "first", f"{names}, {is_halted=}")
    cluster.kill_nodes()


run_scenario("control: 100 bytes", 100, 0.5)
run_scenario("(a) 2 MB", 2_000_000, 0.5)
run_scenario("(b) 100 bytes and a late start", 100, 7)
exit_with_status()
