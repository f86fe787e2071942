"""Input: all nodes are lost, and the bucket is restored from a copy. The new nodes are started with
`--bootstrap` before the objects are back. Then the operator runs `cluster rebuild`, and the cluster is used.
Expected: the rebuild recovers the volume, or names it and exits 1, and deletes none of its objects (O13, O14).
bb9feb3: the new cluster has claimed the empty prefix with generation 0, which is also that of the restored
objects. The rebuild takes over the storage, recovers 0 volumes and exits 0. The next sweep treats the
restored checkpoint and layers as its own garbage, and deletes them.
"""

from support import (
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    start_s3_mock,
    wait_until,
)
from support.deployment import Deployment


def check_rebuild(label, is_restored_first):
    s3_mock = start_s3_mock()
    deployment = Deployment(s3_mock=s3_mock)
    assert deployment.start_machines("--bootstrap")
    get_json("volume", "create", "jobs")
    assert (
        deployment.run_sql("jobs", "CREATE TABLE job(name); INSERT INTO job VALUES ('pump')") == []
    )
    for _ in range(10):  # The checkpoint gets a name that the new cluster does not use.
        get_json("gc", "jobs")
    deployment.kill_machines()
    deployment.move_node_directories()
    saved_objects = dict(s3_mock.objects)

    if not is_restored_first:
        s3_mock.objects.clear()
    deployment.start_machines("--bootstrap")
    wait_until(lambda: any("/checkpoints/" in name for name in list(s3_mock.objects)), timeout=10)
    with s3_mock.lock:
        s3_mock.objects.update(saved_objects)

    result = deployment.run_client("cluster", "rebuild", "--old-cluster-is-stopped")
    rows = deployment.run_sql("jobs", "SELECT * FROM job", "--timeout=5s")
    is_recovered = rows == [["pump"]]
    actual = f"{describe_exit(result)[:60]}; {rows}"
    if is_restored_first:
        check_result(
            f"{label}: the rebuild succeeds", result.returncode == 0 and is_recovered, actual
        )
    check_result(
        f"{label}: exit 0 means that `jobs` is recovered", result.returncode or is_recovered, actual
    )

    for _ in range(2):  # Each restart raises the Raft term, and so the sweep's watermark.
        deployment.stop_machines()
        deployment.start_machines(timeout=5)
        deployment.run_client("volume", "create", "other", "--timeout=5s")
    deployment.run_client("gc", "other", "--timeout=10s")
    deleted_names = [
        name for name in saved_objects.keys() - s3_mock.objects.keys() if "/owners/" not in name
    ]
    check_result(
        f"{label}: no unrecovered object is deleted",
        is_recovered or not deleted_names,
        deleted_names,
    )
    deployment.kill_machines()


check_rebuild("control, objects restored before the bootstrap", is_restored_first=True)
check_rebuild("objects restored after the bootstrap", is_restored_first=False)
exit_with_status()
