"""K5.
Input: on S3, `cluster recover` replaces node2 with the demoted node3, and a row is committed. After a
power loss, node1 starts on a copy from before that, together with node2. S3 refuses deletes, and
answers reads of the membership marker after 2 s.
Expected: (P1.3) the shard does not serve without the row.
Fault: the two voters waited only 0.5 s for the marker.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.manual_cluster import ServeCluster, start_s3_endpoint


def run_scenario(name: str, marker_delay: float) -> None:
    def handle_request(method: str, path: str) -> int | None:
        time.sleep(marker_delay if method == "GET" and "/memberships/" in path else 0)
        return 403 if method in ("DELETE", "POST") else None

    s3_mock = start_s3_endpoint()
    s3_mock.request_hook = handle_request
    cluster = ServeCluster(s3_mock).bootstrap_with_jobs()
    cluster.kill_nodes(3)
    assert cluster.run_client("cluster", "recover", "--lost-node=node3", timeout=60).returncode == 0
    cluster.copy_disk(1, image := cluster.directory / "image")
    cluster.kill_nodes(2)
    cluster.start_nodes(3)
    result = cluster.run_client("cluster", "recover", "--lost-node=node2", timeout=60)
    assert result.returncode == 0, describe_exit(result)
    assert cluster.insert_job("second", timeout=30)
    cluster.kill_nodes()
    shutil.rmtree(cluster.get_disk(1))
    image.rename(cluster.get_disk(1))
    cluster.start_nodes(1, 2)
    names = cluster.read_job_names(timeout=10)
    check_result(name, names != ["first"], names)
    cluster.kill_nodes()


list(ThreadPoolExecutor().map(run_scenario, ("control: a fast read", "a slow read"), (0, 2)))
exit_with_status()
