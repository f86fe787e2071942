"""Input: two of three disks are lost. node1 is forced and runs alone, and the operator backs it up.
Expected: (O12, O16) the survivor serves reads, so the backup has its volume.
Fault: the backup script of 0.3.0 names a snapshot, which a forced sole voter refuses since K291.
"""

import shutil

from support import check_result, exit_with_status, run_lazypage
from support.backup import count_backed_up_volumes
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint

deployment = Deployment(s3_mock=start_s3_endpoint())


def check_backup(name: str) -> None:
    volume_count = count_backed_up_volumes(deployment.create_path())
    check_result(name, volume_count == 1, volume_count)


assert deployment.start_machines("--bootstrap")
deployment.run_client("volume", "create", "jobs", check=True)
assert deployment.run_sql("jobs", "CREATE TABLE job(id)") == []
deployment.run_client("gc", "jobs", check=True)
# A recovery stores the newest checkpoint, which `cluster force` needs.
deployment.stop_machines(1)
deployment.start_machine(1)
assert deployment.wait_until_ready()
deployment.kill_machines()
for node in ("node2", "node3"):
    shutil.rmtree(deployment.directory / "data" / node)
flags = ("--config", deployment.cluster_path, "--accept-data-loss")
run_lazypage("cluster", "force", "node1", *flags, check=True)
deployment.start_machine(1)
assert deployment.wait_until_ready(1)
check_backup("a backup of the sole voter")
deployment.start_machine(2)
assert deployment.wait_until_ready(timeout=90)
check_backup("control: a backup with two voters")
exit_with_status()
