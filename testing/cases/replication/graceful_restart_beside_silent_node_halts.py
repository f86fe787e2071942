"""Input: one follower falls silent without refusing connections, as a machine does when it loses
power. 2 s later, the other follower is restarted with SIGTERM. The leader runs throughout.
Expected: a device commits. P5, docs/operating/operations.md and K20 permit a halt only after a crash (P5.2).
270b0c88: the shard halts until `cluster recover`. The stopping node has a voter demoted only if that
one refuses connections, which needs a running kernel.
"""

import signal
import time

from support import capture_error, check_result, exit_with_status
from support.manual_cluster import ServeCluster, start_s3_endpoint


def run_scenario(name, signal_number, restart_delay):
    cluster = ServeCluster(start_s3_endpoint()).bootstrap_with_jobs()
    time.sleep(3)  # The transfer to the preferred leader.
    replica = cluster.open_replica(timeout=20)
    replica.query("SELECT * FROM job")
    _, silent_id, restarted_id = cluster.list_nodes_leader_first()
    cluster.send_signal(signal_number, silent_id)
    time.sleep(restart_delay)
    cluster.kill_nodes(restarted_id, signal_number=signal.SIGTERM)
    cluster.start_nodes(restarted_id)
    _, error = capture_error(replica.execute, "INSERT INTO job(name) VALUES ('second')")
    check_result(name, error is None, error)
    cluster.kill_nodes()


run_scenario("control: 2 s after a node's process exits", signal.SIGKILL, restart_delay=2)
run_scenario("control: 8 s after a node falls silent", signal.SIGSTOP, restart_delay=8)
run_scenario("2 s after a node falls silent", signal.SIGSTOP, restart_delay=2)
exit_with_status()
