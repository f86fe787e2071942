"""K20, the part that has no fix (journal/bug-k20-death-before-restart.md).
Input: one follower dies, and 2 s later the other crashes and restarts.
Expected: (P5.2) two nodes with intact disks run, so a device commits.
Fault: the shard halts until `cluster recover`.
"""

import time

from support import capture_error, check_result, exit_with_status
from support_known import ServeCluster, start_s3_endpoint

for name, delay in (("control: a crash 8 s after a death", 8), ("a crash 2 s after a death", 2)):
    cluster = ServeCluster(start_s3_endpoint()).bootstrap_with_jobs()
    time.sleep(3)  # The transfer to the preferred leader.
    cluster.run_client("gc", "jobs")  # Stores a checkpoint.
    replica = cluster.open_replica()
    replica.query("SELECT * FROM job")
    _, first_id, second_id = cluster.list_nodes_leader_first()
    cluster.kill_nodes(first_id)
    time.sleep(delay)
    cluster.kill_nodes(second_id)
    cluster.start_nodes(second_id)
    _, error = capture_error(replica.execute, "INSERT INTO job(name) VALUES ('second')")
    check_result(name, error is None, error)
    cluster.kill_nodes()
exit_with_status()
