"""K20, its second part.
Input: (a) one follower dies, and 2 s later the other crashes and restarts. (b) Object storage answers
503 while the nodes are restarted in turn with SIGTERM.
Expected: two nodes with intact disks run, so a device with resident pages commits.
a1908d29: in (a) the shard halts until `cluster recover`. In (b) the disk cache has the pages.
"""

import signal
import time

from support import capture_error, check_result, exit_with_status
from support.manual_cluster import ServeCluster, start_s3_endpoint


def run_scenario(name: str, restart_delay: int | None = None, has_outage: bool = False) -> None:
    s3_mock = start_s3_endpoint()
    cluster = ServeCluster(s3_mock).bootstrap_with_jobs()
    time.sleep(3)  # The transfer to the preferred leader.
    cluster.run_client("gc", "jobs")  # Stores a checkpoint.
    replica = cluster.open_replica()
    replica.query("SELECT * FROM job")
    leader_id, first_id, second_id = cluster.list_nodes_leader_first()
    s3_mock.request_hook = lambda method, path: 503 if has_outage else None
    if restart_delay is None:
        for node_id in (first_id, leader_id):
            cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
            cluster.start_nodes(node_id)
            print(f"node{node_id} is ready:", cluster.wait_until_ready(node_id, timeout=6))
    else:
        cluster.kill_nodes(first_id)
        time.sleep(restart_delay)
    cluster.kill_nodes(second_id, signal_number=signal.SIGTERM if has_outage else signal.SIGKILL)
    cluster.start_nodes(second_id)
    _, error = capture_error(replica.execute, "INSERT INTO job(name) VALUES ('second')")
    check_result(name, error is None, error)
    cluster.kill_nodes()


run_scenario("control: a crash 8 s after a death", restart_delay=8)
run_scenario("(a) a crash 2 s after a death", restart_delay=2)
run_scenario("(b) a rolling restart during a storage outage", has_outage=True)
exit_with_status()
