"""Input: `backup run --once` has added its point, and its expiry is about to read the oldest point. A second backup
expires that point meanwhile. In the control, the second backup runs afterwards.
Expected (BK1, BK2): two backups can run at once, and `--once` succeeds when the target has its commits.
Fault: the expiry takes the deleted state for damage. The command exits with 1 and `Corrupt`, although the backup is intact.
"""

import os
import subprocess
import threading
import time

from support import Cluster, check_result, describe_exit, exit_with_status, run_lazypage, start_call
from support.manual_cluster import start_s3_endpoint


def run_scenario(name: str, target: str, is_concurrent: bool) -> None:
    def run_backup() -> subprocess.CompletedProcess[str]:
        cluster.client.execute_remote(volume, "INSERT INTO job VALUES (randomblob(50000))")
        return run_lazypage("backup", "run", "--once", "--target", target, "--retention=1s")

    def delay_expiry(method: str, path: str) -> None:
        if method == "PUT" and path.endswith(".complete"):
            marker_arrival.set()
        elif method == "GET" and "/states/" in path and marker_arrival.is_set():
            endpoint.request_hook = lambda method, path: None
            read_arrival.set()
            read_release.wait(30 if is_concurrent else 0)

    marker_arrival, read_arrival, read_release = (threading.Event() for _ in range(3))
    # The first state is small, so the later points do not share it as their base.
    run_lazypage("gc", volume, check=True)
    run_lazypage("backup", "run", "--once", "--target", target, check=True)
    endpoint.request_hook = delay_expiry
    call = start_call(run_backup)
    assert read_arrival.wait(20)
    if not is_concurrent:
        call.result()
    for _ in range(3):
        time.sleep(1.2)
        assert run_backup().returncode == 0
    read_release.set()
    result, _ = call.result()
    run_lazypage("backup", "status", "--verify", "--target", target, check=True)
    check_result(name, result.returncode == 0, describe_exit(result))


cluster, endpoint = Cluster("--shards", 1), start_s3_endpoint()
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{endpoint.server_port}",
    AWS_REGION="test",
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
)
volume = cluster.create_volume("CREATE TABLE job(photo)")
run_scenario("control: no overlap", "s3://bucket/control", False)
run_scenario("a concurrent expiry", "s3://bucket/concurrent", True)
exit_with_status()
