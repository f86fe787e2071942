"""Input: two backups share a target with a short retention. The marker of the first one's point is delayed, and arrives
just before that of the second one's point. The second has a slow link, so its points keep the shard's earlier state.
In the control, the marker arrives before the second backup starts.
Expected (BK1, BK4): with two backups at once, the newest point restores each volume.
Fault: the points are not in the order of the cluster's history, and neither is marked as discontinuous. Once the delayed
point is the oldest, the expiry deletes the objects that all later points need. The restore recovers no volume.
"""

import os
import subprocess
import threading
import time

from support import (
    EXECUTABLE,
    Cluster,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    start_call,
)
from support.manual_cluster import start_s3_endpoint

TARGET = "s3://bucket/backup"


def build_environment(s3_endpoint) -> dict[str, str]:
    return {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{s3_endpoint.server_port}",
        "AWS_REGION": "test",
        "AWS_ACCESS_KEY_ID": "dummy",
        "AWS_SECRET_ACCESS_KEY": "dummy",
    }


def run_scenario(name: str, is_marker_delayed: bool) -> None:
    def run_backup_once() -> subprocess.CompletedProcess[str]:
        flags = ("--once", "--target", TARGET, "--retention=4s")
        return run_lazypage("backup", "run", *flags, environment=build_environment(endpoint))

    def delay_marker(method: str, path: str) -> None:
        if method == "PUT" and path.endswith(".complete"):
            marker_arrival.set()
            marker_release.wait(20 if is_marker_delayed else 0)

    def delay_requests(method: str, path: str) -> None:
        if method == "PUT" and "/layers/" in path:
            time.sleep(25)
        elif method == "PUT" and path.endswith(".complete") and not marker_release.is_set():
            marker_release.set()
            time.sleep(0.5)

    def replace_rows() -> None:
        cluster.client.execute_remote(volume, "UPDATE job SET photo = randomblob(100000)")
        time.sleep(1)
        get_json("gc", volume)

    cluster, endpoint = Cluster("--shards", 1, "--retention", "0s"), start_s3_endpoint()
    slow_endpoint = start_s3_endpoint(endpoint)
    marker_arrival, marker_release = threading.Event(), threading.Event()
    volume = cluster.create_volume("CREATE TABLE job AS SELECT randomblob(100000) AS photo")
    assert (backup := run_backup_once()).returncode == 0, describe_exit(backup)
    replace_rows()
    endpoint.request_hook, slow_endpoint.request_hook = delay_marker, delay_requests
    call = start_call(run_backup_once)
    assert marker_arrival.wait(20)
    if not is_marker_delayed:
        call.result()
    replace_rows()
    command = [EXECUTABLE, "backup", "run", "--target", TARGET, "--interval=1s", "--retention=4s"]
    environment = {**os.environ, **build_environment(slow_endpoint)}
    with subprocess.Popen(command, env=environment) as service:
        time.sleep(10)
        service.kill()
    marker_release.set()
    call.result()
    cluster.run_command("down")

    standby = Cluster("--shards", 1)
    flags = ("--source", TARGET, "--old-cluster-is-stopped")
    result = run_lazypage("backup", "restore", *flags, environment=build_environment(endpoint))
    check_result(name, result.returncode == 0, describe_exit(result))
    standby.run_command("down")


run_scenario("control: no overlap", False)
run_scenario("a delayed marker", True)
exit_with_status()
