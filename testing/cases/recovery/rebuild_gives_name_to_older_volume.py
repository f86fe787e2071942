"""Input: all nodes are lost, and one object of `jobs` is missing, so `cluster rebuild` exits 1. The
operator creates `jobs` again, and devices commit to it until a checkpoint has their rows. The
object is restored. Later all nodes are lost again, and the operator rebuilds.
Expected: `jobs` has the rows of the last checkpoint (O13, O14).
Fault: the volumes of both generations are adopted concurrently, so the smaller, older one takes the
name. `jobs` returns the first cluster's rows, and no repetition adopts the newer volume.
"""

import json

from support import check_result, exit_with_status, get_json, start_s3_mock
from support.deployment import Deployment


def replace_nodes(deployment: Deployment) -> None:
    deployment.stop_machines()
    deployment.move_node_directories()
    for machine_id in deployment.base_ports:
        deployment.start_machine(machine_id, "--bootstrap")


def run_rebuild(deployment: Deployment) -> tuple[int, list[str]]:
    """Returns the exit code and the reason of each failure."""
    result = deployment.run_client("cluster", "rebuild", "--old-cluster-is-stopped", "--json")
    return result.returncode, [it["reason"] for it in json.loads(result.stdout)["failures"]]


def create_jobs(deployment: Deployment, name: str, photo_bytes: int) -> None:
    get_json("volume", "create", "jobs")
    sql = f"CREATE TABLE job AS SELECT '{name}' AS name, randomblob({photo_bytes}) AS photo"
    assert deployment.run_sql("jobs", sql) == []
    get_json("gc", "jobs")


def check_second_rebuild(label: str, restores_object: bool) -> None:
    s3_mock = start_s3_mock()
    deployment = Deployment(s3_mock=s3_mock)
    assert deployment.start_machines("--bootstrap")
    create_jobs(deployment, "older", 10)
    replace_nodes(deployment)
    object_name = max(name for name in list(s3_mock.objects) if "/layers/" in name)
    content = s3_mock.objects.pop(object_name)
    assert run_rebuild(deployment)[0] == 1
    create_jobs(deployment, "newer", 12_000_000)
    if restores_object:
        s3_mock.objects[object_name] = content
    replace_nodes(deployment)
    for attempt in ("first", "repeated"):
        report = run_rebuild(deployment)
        rows = deployment.run_sql("jobs", "SELECT name FROM job")
        check_result(f"{label}: {attempt} command", rows == [["newer"]], (rows, report))
    deployment.kill_machines()


check_second_rebuild("control: the object stays missing", restores_object=False)
check_second_rebuild("the object is restored", restores_object=True)
exit_with_status()
