"""Input: two of three machines with stores are lost for good. The operator forces the survivor, adds
two machines with new ids, and removes the lost stores, as operations.md describes.
Expected: the survivor serves its volumes, and a dead machine can be removed (O12, O9).
Fault: a sole voter waits until all stores but one deny its membership marker, and `cluster remove`
needs the metadata group, also for a store. In the control, the new machines reuse the lost ids.
"""

import shutil
import time

from support import check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.deployment import Deployment


def check_forced_survivor(label: str, uses_new_ids: bool) -> None:
    deployment = Deployment()
    assert deployment.start_machines("--bootstrap")
    get_json("volume", "create", "jobs")
    assert deployment.run_sql("jobs", "CREATE TABLE job(id); INSERT INTO job VALUES (1)") == []
    get_json("gc", "jobs")
    time.sleep(3)  # `cluster force` needs a committed checkpoint.
    deployment.kill_machines()
    for name in ("node2", "node3", "store2", "store3"):
        shutil.rmtree(deployment.directory / "data" / name)
    flags = ("--config", deployment.cluster_path, "--accept-data-loss")
    run_lazypage("cluster", "force", "node1", *flags, check=True)
    other_ids = [deployment.add_machine() for _ in range(2)] if uses_new_ids else [2, 3]
    for machine_id in (1, *other_ids):
        deployment.start_machine(machine_id)
    if uses_new_ids:
        time.sleep(50)  # Above the stores' dead_timeout.
        for name in ("store2", "store3"):
            result = deployment.run_client("cluster", "remove", name, "--timeout=12s")
            check_result(f"removal of {name}", not result.returncode, describe_exit(result))
    rows = deployment.run_sql("jobs", "SELECT id FROM job", "--timeout=10s")
    check_result(f"{label}: rows", rows == [[1]], rows)
    deployment.kill_machines()


check_forced_survivor("control: the lost ids", uses_new_ids=False)
check_forced_survivor("new ids", uses_new_ids=True)
exit_with_status()
