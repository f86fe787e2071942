"""Input: all nodes lose power while the leader alone has logged one unacknowledged write. The old
leader restarts and reports to both followers, which cannot yet hear each other, since one is
paused. The old leader then restarts on an older copy of its disk, and the pause ends.
Expected: the two intact disks hold every commit, so the shard serves (P1.3, K19). According to
docs/internals/replication.md, a halt takes two bad disks.
fd75f69: both followers abandon their copy but keep the first report's bound. The group is halted.
bb9feb3 serves, because it copied small entries with the first report.
"""

import shutil
import signal
import time

from support import check_result, exit_with_status, start_call, start_s3_mock
from support.manual_cluster import ServeCluster


def run_scenario(name: str, disk_state: str) -> None:
    cluster = ServeCluster(start_s3_mock()).bootstrap_with_jobs()
    time.sleep(5)  # The first checkpoint, and the transfer to the preferred leader.
    leader_id, first_id, second_id = cluster.list_nodes_leader_first()
    replica = cluster.open_replica(node_id=leader_id, timeout=3)
    replica.query("SELECT * FROM job")
    cluster.copy_disk(leader_id, older_disk := cluster.directory / "older")
    cluster.send_signal(signal.SIGSTOP, first_id, second_id)
    start_call(replica.execute, "INSERT INTO job(name) VALUES ('pending')", mode="script")
    time.sleep(0.7)
    cluster.kill_nodes()
    replica.set_offline(True)
    cluster.start_nodes(leader_id, first_id)
    time.sleep(2)
    cluster.send_signal(signal.SIGSTOP, first_id)
    cluster.start_nodes(second_id)
    time.sleep(2)
    cluster.kill_nodes(leader_id)
    if disk_state != "intact":
        shutil.rmtree(cluster.get_disk(leader_id))
    if disk_state == "older":
        older_disk.rename(cluster.get_disk(leader_id))
    cluster.start_nodes(leader_id)
    time.sleep(1)
    cluster.send_signal(signal.SIGCONT, first_id)
    names = cluster.read_job_names(timeout=25)
    is_halted = "the group is halted" in cluster.read_log(first_id)
    check_result(name, names[0] == "first", f"{names}, {is_halted=}")
    cluster.kill_nodes()


run_scenario("control: an intact disk", "intact")
run_scenario("an older disk", "older")
run_scenario("an empty disk", "empty")
exit_with_status()
