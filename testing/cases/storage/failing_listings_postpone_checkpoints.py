"""Input: S3 answers listings with 503, while gets and puts work. The nodes are restarted in turn, a
row is committed, and 45 s later the nodes are lost and the cluster is rebuilt. Default settings.
Expected: the rebuild recovers the row, which is older than `checkpoint_interval` (O13). storage.md
says that a process stores checkpoints without an accepted start if listings are unavailable.
Fault: `confirm_writer` falls back only after `confirm_start` has failed. Each attempt retries its
listing for 60 s, and they hold one lock in turn, so no checkpoint is stored for about 2 minutes.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status
from support.manual_cluster import NODE_IDS, ServeCluster, start_s3_endpoint


def run_scenario(restarts_nodes: bool) -> tuple[bool, str]:
    s3_mock = start_s3_endpoint()
    cluster = ServeCluster(s3_mock).bootstrap_with_jobs()
    assert cluster.run_client("gc", "jobs").returncode == 0
    s3_mock.request_hook = lambda method, path: 503 if "list-type" in path else None
    for node_id in NODE_IDS if restarts_nodes else ():
        cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
        cluster.start_nodes(node_id)
        assert cluster.wait_until_ready()
    assert cluster.insert_job("second")
    time.sleep(45)
    is_ready = cluster.wait_until_ready(timeout=1)
    cluster.kill_nodes()

    s3_mock.request_hook = lambda method, path: None
    shutil.rmtree(cluster.directory / "data")
    cluster.start_nodes(flags=["--bootstrap"])
    cluster.wait_until_ready()
    assert (
        cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped", timeout=30).returncode
        == 0
    )
    names = cluster.read_job_names()
    return names == ["first", "second"], f"{names}; before the loss, {is_ready=}"


SCENARIOS = {"control: failing listings alone": False, "failing listings and restarts": True}
results = ThreadPoolExecutor().map(run_scenario, SCENARIOS.values())
for name, result in zip(SCENARIOS, results, strict=True):
    check_result(name, *result)
exit_with_status()
