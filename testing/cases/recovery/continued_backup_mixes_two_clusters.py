"""Input: a wrong purge is undone with `backup restore --at`, and the restored cluster continues the backup in its source.
In its first round, one put to the target takes longer than half of `--interval`. That cluster is then lost, and the
newest restore point is restored. In the control, no put is delayed.
Expected (BK1, BK2, BK11): a point of the restored cluster has that cluster's volumes, with every commit from before the
time that `backup status` reports.
Fault: the backup starts from the newest point's shard states, which are those of the old cluster. A shard that is late
keeps that state, so the new cluster's point lacks the recovered volume and has the commits that the restore undid.
"""

import datetime
import os
import subprocess
import threading

from support import (
    EXECUTABLE,
    Cluster,
    check_result,
    exit_with_status,
    get_json,
    wait_until,
)
from support.manual_cluster import start_s3_endpoint


def run_scenario(name: str, target: str, is_put_delayed: bool) -> None:
    def delay_layer(method: str, path: str) -> None:
        if is_put_delayed and method == "PUT" and "/layers/" in path:
            put_release.wait(30)

    def get_status() -> dict:
        return get_json("backup", "status", "--target", target)

    def restore_cluster(*flags: str) -> Cluster:
        cluster = Cluster("--shards", 1)
        get_json("backup", "restore", "--source", target, "--old-cluster-is-stopped", *flags)
        return cluster

    put_release, first = threading.Event(), Cluster("--shards", 1)
    for volume in ("jobs", "invoices"):
        first.client.create_volume(volume)
        first.client.execute_remote(volume, "CREATE TABLE item AS SELECT 'valid' AS name")
    get_json("backup", "run", "--once", "--target", target)
    time_before_mistake = datetime.datetime.now(datetime.UTC).isoformat()
    get_json("volume", "delete", "invoices", "--purge")
    first.client.execute_remote("jobs", "UPDATE item SET name = 'mistake'")
    get_json("backup", "run", "--once", "--target", target)
    first_id = get_status()["cluster_id"]
    first.run_command("down")

    second = restore_cluster("--at", time_before_mistake)
    second.client.execute_remote("jobs", "INSERT INTO item VALUES ('later')")
    get_json("gc", "jobs")
    endpoint.request_hook = delay_layer
    command = [EXECUTABLE, "backup", "run", "--target", target, "--interval", "6s"]
    with subprocess.Popen(command) as service:
        if not wait_until(lambda: get_status()["cluster_id"] != first_id, 12):
            put_release.set()
            assert wait_until(lambda: get_status()["cluster_id"] != first_id)
        service.kill()
    put_release.set()
    second.run_command("down")

    third = restore_cluster()
    volumes = [volume["name"] for volume in get_json("volume", "list")["volumes"]]
    rows = third.read_committed_rows("jobs", "SELECT name FROM item")
    is_correct = volumes == ["invoices", "jobs"] and rows[0] == ("valid",)
    check_result(name, is_correct, f"volumes {volumes}, rows of jobs {rows}")
    third.run_command("down")


endpoint = start_s3_endpoint()
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{endpoint.server_port}",
    AWS_REGION="test",
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
)
run_scenario("control: no delay", "s3://bucket/control", False)
run_scenario("a delayed put", "s3://bucket/delayed", True)
exit_with_status()
