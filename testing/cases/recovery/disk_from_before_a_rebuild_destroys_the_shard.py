"""Input: a cluster is rebuilt as docs/operating/operations.md says, with the same keys and addresses, and commits a row.
At a later restart of all machines, node 3 has its directory from before the rebuild, as after a restore of
its disk.
Expected: one older disk loses nothing. The node refills or is refused, and the shard serves at the latest
when that directory has been emptied (P1.3, O4).
bb9feb3: peers exchange no cluster id, so nodes 1 and 2 adopt the old cluster's higher terms and its snapshot.
Even after node 3 is emptied, the shard waits for a checkpoint that the rebuild has deleted. (If node 3 starts
while the others run, they usually panic instead: "entry 2 is already committed".)
"""

import time

from support import check_result, exit_with_status, get_json, start_s3_mock
from support.deployment import Deployment

deployment = Deployment(s3_mock=start_s3_mock())
node_directory, old_directory = deployment.directory / "data/node3", deployment.create_path()


def restart_machines(node_3_directory=None):
    """Restarts all machines. Node 3 gets `node_3_directory`, by default an empty one."""
    deployment.stop_machines()
    deployment.move_node_directories(3)
    if node_3_directory:
        node_3_directory.rename(node_directory)
    deployment.start_machines(timeout=10)


def check_rows(label):
    rows = deployment.run_sql("jobs", "SELECT * FROM job", "--timeout=15s")
    check_result(label, rows == [["before"], ["after"]], rows)


assert deployment.start_machines("--bootstrap")
get_json("volume", "create", "jobs")
assert deployment.run_sql("jobs", "CREATE TABLE job(name); INSERT INTO job VALUES ('before')") == []
for _ in range(10):  # The old cluster gets higher terms and a longer log than the rebuilt one.
    deployment.stop_machines()
    assert deployment.start_machines()
    for _ in range(10):
        deployment.run_sql("jobs", "SELECT 1")
get_json("gc", "jobs")

deployment.stop_machines()
node_directory.rename(old_directory)
deployment.move_node_directories(1, 2)
for machine_id in deployment.base_ports:
    deployment.start_machine(machine_id, "--bootstrap")
get_json("cluster", "rebuild", "--old-cluster-is-stopped")
assert deployment.run_sql("jobs", "INSERT INTO job VALUES ('after')") == []

restart_machines()
check_rows("control: the rows survive an empty disk of node 3")

restart_machines(old_directory)
time.sleep(3)
restart_machines()
check_rows("the rows survive a disk of node 3 from before the rebuild")
exit_with_status()
