"""Input: a continuous backup runs. A second process runs `backup run --once` on the same target, and each of its
claims arrives after another point of the first process, as on a slow link.
Expected (BK2): it exits once the target has every commit from before its start.
Fault: it exits only after a point of its own, and each of those is refused.
"""

import os
import subprocess

from support import (
    EXECUTABLE,
    Cluster,
    check_result,
    cleanup_stack,
    exit_with_status,
    get_json,
    wait_until,
)
from support.manual_cluster import list_objects, start_s3_endpoint

TARGET = "s3://bucket/backup"
# The single round counts as starved after this many refused claims.
MAX_CLAIM_COUNT = 20
claim_paths: list[str] = []


def start_backup(port: int, *flags: str) -> subprocess.Popen[bytes]:
    environment = os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}"}
    command = [EXECUTABLE, "backup", "run", "--target", TARGET, *flags]
    process = subprocess.Popen(command, env=environment)
    cleanup_stack.callback(process.kill)
    return process


def count_points() -> int:
    return sum(name.endswith(".complete") for name in list_objects(endpoint, "points"))


def delay_claim(method: str, path: str) -> None:
    if method == "PUT" and "/points/" in path:
        point_count = count_points()
        assert wait_until(lambda: count_points() > point_count, 60)
        claim_paths.append(path)


cluster = Cluster("--shards", 2)
volume = cluster.create_volume("CREATE TABLE job(name)")
endpoint = start_s3_endpoint()
delayed_endpoint = start_s3_endpoint(shared_with=endpoint)
delayed_endpoint.request_hook = delay_claim
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{endpoint.server_port}",
    AWS_REGION="test",
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
    AWS_ALLOW_HTTP="true",
)
continuous_backup = start_backup(endpoint.server_port, "--interval", "500ms")
assert wait_until(count_points, 90)
cluster.client.execute_remote(volume, "INSERT INTO job VALUES ('before the start')")
process = start_backup(delayed_endpoint.server_port, "--once")
assert wait_until(lambda: process.poll() is not None or len(claim_paths) > MAX_CLAIM_COUNT, 180)
exit_code = process.poll()
continuous_backup.kill()
process.kill()
check_result("--once exits", exit_code == 0, f"{exit_code} after {len(claim_paths)} claims")

cluster.run_command("down")
standby = Cluster("--shards", 2)
get_json("backup", "restore", "--source", TARGET, "--old-cluster-is-stopped")
rows = get_json("sql", volume, "SELECT name FROM job", "--remote")["rows"]
check_result("the target has the commit", rows == [["before the start"]], rows)
exit_with_status()
