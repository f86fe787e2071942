"""K5, second part.
Input: node3 is down until it is demoted. node2 crashes, node3 returns, and the operator runs
`cluster recover --lost-node node2`. A row is committed on node1 and node3. After a power loss
10 s later, node1 starts with an empty disk and node2 with its intact one. node3 starts last, also intact.
Object storage is (a) the S3 mock, which answers deletes with 503, or (b) three colocated stores.
Expected: (P1.3, O10) one lost disk loses no commit: node1 and node2 wait for node3.
bb9feb3: node1 and node2 recover from each other under their old membership, and serve without
the row. node3 may then discard it too.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.manual_cluster import ServeCluster, start_s3_endpoint


def run_scenario(name, uses_s3, is_disk_lost):
    s3_mock = start_s3_endpoint() if uses_s3 else None
    if uses_s3:  # No sweep deletes node2's checkpoint. POST is a batch delete.
        s3_mock.request_hook = lambda method, path: 503 if method in ("DELETE", "POST") else None
    cluster = ServeCluster(s3_mock).bootstrap_with_jobs()
    time.sleep(5)  # The first checkpoint.
    cluster.kill_nodes(3)
    time.sleep(10)  # An election and `demotion_timeout`.
    cluster.kill_nodes(2)
    cluster.start_nodes(3)
    result = cluster.run_client("cluster", "recover", "--lost-node", "node2", timeout=30)
    assert result.returncode == 0, describe_exit(result)
    cluster.open_replica(node_id=1).execute("INSERT INTO job(name) VALUES ('second')")
    time.sleep(
        10
    )  # Checkpoints are stored. In (b), no sweep can list objects while store2 is down.
    cluster.kill_nodes()
    if is_disk_lost:
        shutil.rmtree(cluster.get_disk(1))
        if not uses_s3:
            shutil.rmtree(cluster.directory / "data" / "store1")
    cluster.start_nodes(1, 2)
    names = cluster.read_job_names(timeout=8)
    check_result(f"{name}, before node3 starts", names != ["first"], names)
    cluster.start_nodes(3)
    cluster.wait_until_ready(timeout=12)
    names = cluster.read_job_names()
    check_result(f"{name}, after node3 starts", names == ["first", "second"], names)
    cluster.kill_nodes()


SCENARIOS = (
    ("control: (a) S3, no lost disk", True, False),
    ("(a) S3, one lost disk", True, True),
    ("control: (b) stores, no lost disk", False, False),
    ("(b) stores, one lost disk", False, True),
)
list(ThreadPoolExecutor().map(lambda arguments: run_scenario(*arguments), SCENARIOS))
exit_with_status()
