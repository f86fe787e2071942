"""Input: all nodes of a cluster on S3 move to new addresses. As docs/operating/operations.md says, they are
started, and `cluster activate node1` is run: at once, or in the control after 10 s.
Expected: once the command has succeeded, the cluster is ready and stores checkpoints (O8, O27).
Fault: the command confirms the recorded addresses, which are the old ones for the first 3 s of the
metadata leader. It exits 0, and the cluster never stores a checkpoint until it is repeated.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status, start_s3_mock
from support.manual_cluster import ServeCluster


def run_scenario(name: str, delay: float) -> None:
    s3_mock = start_s3_mock()
    original = ServeCluster(s3_mock).bootstrap_with_jobs()
    assert original.run_client("gc", "jobs", timeout=30).returncode == 0
    original.kill_nodes()
    moved = ServeCluster(s3_mock, key_source=original.directory)
    (original.directory / "data").rename(moved.directory / "data")
    moved.start_nodes()
    time.sleep(delay)
    result = moved.run_client("cluster", "activate", "node1", timeout=30)
    assert result.returncode == 0, describe_exit(result)
    result = moved.run_client("gc", "jobs", timeout=30)
    check_result(name, result.returncode == 0, describe_exit(result))
    moved.kill_nodes()


list(ThreadPoolExecutor().map(run_scenario, ("control: after 10 s", "at once"), (10, 0)))
exit_with_status()
