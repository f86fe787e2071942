"""Input: while a cluster is stopped, a copy of its nodes' disks runs at OTHER addresses on the same
S3 prefix. It commits a row, restarts twice, and is deleted. The original restarts, commits a row,
and stores a checkpoint with `gc`. Then its nodes lose their disks, and it is rebuilt.
Expected: the rebuild recovers the original's last checkpoint (O13), as it does without the copy.
Fault: the copy deletes nothing, but stores checkpoints with higher Raft terms. The original's sweep
keeps those, and the rebuild reads the highest name. It exits 0 with the copy's row and without any
later commit of the original. The new cluster's sweep then deletes the original's checkpoint.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status, wait_until
from support.manual_cluster import ServeCluster, list_objects, start_s3_endpoint


def run_scenario(runs_copy: bool) -> tuple[bool, str]:
    s3_mock = start_s3_endpoint()
    original = ServeCluster(s3_mock).bootstrap_with_jobs()
    assert original.run_client("gc", "jobs").returncode == 0
    time.sleep(1)
    original.kill_nodes()
    if runs_copy:
        copy = ServeCluster(s3_mock, key_source=original.directory)
        shutil.copytree(original.directory / "data", copy.directory / "data")
        for _ in range(3):
            checkpoints = set(list_objects(s3_mock, "checkpoints"))
            copy.kill_nodes()
            copy.start_nodes()
            copy.insert_job("drill")
        wait_until(lambda: set(list_objects(s3_mock, "checkpoints")) - checkpoints)
        copy.kill_nodes()
    original.start_nodes()
    assert original.wait_until_ready() and original.insert_job("second")
    result = original.run_client("gc", "jobs", timeout=30)
    assert result.returncode == 0, describe_exit(result)
    original.kill_nodes()

    shutil.rmtree(original.directory / "data")
    original.start_nodes(flags=["--bootstrap"])
    original.wait_until_ready()
    exit_code = original.run_client(
        "cluster", "rebuild", "--old-cluster-is-stopped", timeout=30
    ).returncode
    names = original.read_job_names()
    return names == ["first", "second"], f"the rebuild exits {exit_code}, and the rows are {names}"


SCENARIOS = {"control: a rebuild without a drill": False, "a rebuild after a drill": True}
results = ThreadPoolExecutor().map(run_scenario, SCENARIOS.values())
for name, result in zip(SCENARIOS, results, strict=True):
    check_result(name, *result)
exit_with_status()
