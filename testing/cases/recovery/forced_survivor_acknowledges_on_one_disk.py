"""Input: two of three disks are lost. node1 is forced and runs alone, and a device writes. Then a
second node starts, with the id of a lost one or with a new id, and the device syncs.
Expected: (P1.1) the write is not acknowledged while one disk would hold it. (O12) The survivor
serves reads, and the write commits once the second node has joined.
Fault: the sole voter is a quorum, so it acknowledges after its own fsync.
"""

import shutil

from support import check_result, describe_exit, exit_with_status, run_lazypage, wait_until
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint


def check_forced_survivor(label: str, uses_new_id: bool) -> None:
    deployment = Deployment(s3_mock=start_s3_endpoint())
    assert deployment.start_machines("--bootstrap")
    deployment.run_client("volume", "create", "jobs", check=True)
    assert deployment.run_sql("jobs", "CREATE TABLE job(id); INSERT INTO job VALUES (1)") == []
    deployment.run_client("gc", "jobs", check=True)
    # A recovery stores the newest checkpoint, which `cluster force` needs.
    deployment.stop_machines(1)
    deployment.start_machine(1)
    assert deployment.wait_until_ready()
    deployment.kill_machines()
    for name in ("node2", "node3"):
        shutil.rmtree(deployment.directory / "data" / name)
    flags = ("--config", deployment.cluster_path, "--accept-data-loss")
    run_lazypage("cluster", "force", "node1", *flags, check=True)
    deployment.start_machine(1)
    assert deployment.wait_until_ready(1)

    def read_rows() -> object:
        return deployment.run_sql("jobs", "SELECT id FROM job")

    check_result(f"{label}: read from the sole voter", (rows := read_rows()) == [[1]], rows)
    replica = ("--replica", deployment.create_path())
    insert = ("sql", "jobs", "INSERT INTO job VALUES (2)", "--mode=checked", "--timeout=5s")
    result = deployment.run_client(*insert, *replica)
    check_result(f"{label}: write on one disk", result.returncode == 6, describe_exit(result))
    check_result(f"{label}: it has no effect yet", (rows := read_rows()) == [[1]], rows)

    deployment.start_machine(deployment.add_machine() if uses_new_id else 2)
    wait_until(lambda: deployment.run_client("sync", "jobs", *replica).returncode == 0, timeout=150)
    check_result(f"{label}: write on two disks", (rows := read_rows()) == [[1], [2]], rows)
    deployment.kill_machines()


check_forced_survivor("a lost id", uses_new_id=False)
check_forced_survivor("a new id", uses_new_id=True)
exit_with_status()
