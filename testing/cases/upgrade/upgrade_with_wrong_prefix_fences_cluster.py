"""Input: a cluster of release 0.1.0 or 0.2.0 is stopped. Its first start with the new executable has
a mistyped S3 prefix, which is empty, so no shard loads its checkpoint. The operator stops the
nodes, corrects the prefix, and starts them.
Expected: the cluster serves all acknowledged commits (P1.2, F3).
Fault: the nodes have claimed the empty prefix, and the topology keeps that claim for good. On the
correct prefix every node is fenced, and the earlier release can no longer read the logs.
"""

import subprocess
import time
from pathlib import Path

from support import EXECUTABLE, check_result, exit_with_status, start_s3_mock
from support.deployment import Deployment, get_release_directory


def check_upgrade(label: str, release: Path, first_prefix: str) -> None:
    deployment = Deployment(s3_mock=start_s3_mock(), executable=release / "lazypage")
    assert deployment.start_machines("--bootstrap")
    replica_flag = f"--replica={deployment.create_path()}"
    for arguments in (
        ("volume", "create", "jobs"),
        ("sql", "jobs", "CREATE TABLE job(id); INSERT INTO job VALUES (1)", replica_flag),
        ("gc", "jobs"),
        ("sql", "jobs", "INSERT INTO job VALUES (2)", replica_flag),
    ):
        subprocess.run([deployment.executable, *arguments], capture_output=True, check=True)
    deployment.stop_machines()
    deployment.executable, correct_tables = EXECUTABLE, deployment.tables
    deployment.tables = correct_tables.replace('"prefix"', f'"{first_prefix}"')
    deployment.write_cluster_file()
    deployment.start_machines(timeout=0)
    time.sleep(5)
    deployment.stop_machines()
    deployment.tables = correct_tables
    deployment.write_cluster_file()
    is_ready = deployment.start_machines(timeout=15)
    rows = deployment.run_sql("jobs", "SELECT id FROM job", "--timeout=8s")
    log_lines = (deployment.directory / "machine1.log").read_text().splitlines()
    errors = [line for line in log_lines if "ERROR" in line][-1:]
    check_result(f"{label}, from {release.name}", rows == [[1], [2]], (is_ready, rows, errors))
    deployment.kill_machines()


releases = [get_release_directory(), get_release_directory().with_name("release-0.2.0")]
check_upgrade("control: correct prefix", releases[1], "prefix")
for release in releases:
    check_upgrade("mistyped prefix", release, "prefx")
exit_with_status()
