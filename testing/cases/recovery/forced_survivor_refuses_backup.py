"""Input: two of three disks are lost. node1 is forced and runs alone, and the operator backs it up.
Expected: (O12, O16) the survivor serves reads, so `back-up-volumes` exports its volume.
Fault: the script names a snapshot, which a forced sole voter refuses since K291.
"""

import os
import shutil
import subprocess

from support import (
    EXECUTABLE,
    check_result,
    describe_exit,
    exit_with_status,
    run_lazypage,
)
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint

os.environ["PATH"] = f"{EXECUTABLE.parent}:{os.environ['PATH']}"
deployment = Deployment(s3_mock=start_s3_endpoint())


def check_backup(name: str) -> None:
    output_directory = deployment.create_path()
    command = ["deploy/back-up-volumes", output_directory]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    is_complete = result.returncode == 0 and any(output_directory.glob("*.db"))
    check_result(name, is_complete, describe_exit(result))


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
