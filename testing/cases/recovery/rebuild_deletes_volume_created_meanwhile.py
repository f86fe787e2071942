"""Input: all nodes of a cluster with forks are lost. While `cluster rebuild` verifies the objects, a backend creates a
missing volume under the name of each fork, issues no new token, and commits a row. In the control, the lost volumes are no forks.
Expected: the creation is refused, or the row stays and the rebuild names the conflict under `failures`.
The lost fork's token does not open the new volume. A fork keeps its name, and an unused name can be taken.
Fault: the rebuild exits with 0 and lists only the forks. The servers delete the new volumes, with their acknowledged rows.
"""

import json
import threading

import lazypage
from support import (
    capture_error,
    check_result,
    create_token,
    exit_with_status,
    get_json,
    run_lazypage,
    start_call,
)
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint

# The home shard of neither name is that of "template".
NAMES = ["customer0", "customer1"]


def run_scenario(name: str, has_forks: bool, has_other_volumes: bool = True) -> None:
    s3_mock = start_s3_endpoint()
    cluster = Deployment(shard_count=4, s3_mock=s3_mock)
    assert cluster.start_machines("--bootstrap", timeout=90)
    client = lazypage.Client()
    client.create_volume("template")
    client.execute_remote("template", "CREATE TABLE job(name)")
    for volume in NAMES:
        if has_forks:
            client.fork_volume("template", volume)
        else:
            client.create_volume(volume)
        client.execute_remote(volume, "CREATE TABLE note AS SELECT 'lost cluster' AS text")
    tokens = {volume: create_token(volume, "write") for volume in NAMES}
    # Each shard stores a checkpoint. Without them, the rebuild of the home shards completes at once.
    for volume in (f"other{index}" for index in range(16 if has_other_volumes else 0)):
        client.create_volume(volume)
        client.execute_remote(volume, "CREATE TABLE job(name)")
        get_json("gc", volume)
    for volume in NAMES:
        get_json("gc", volume)
    cluster.kill_machines()
    cluster.move_node_directories()
    layer_requested, layers_released = threading.Event(), threading.Event()

    def delay_layer_reads(method: str, path: str) -> None:
        if method == "GET" and "/layers/" in path.partition("?")[0]:
            layer_requested.set()
            layers_released.wait()

    s3_mock.request_hook = delay_layer_reads
    cluster.start_machines("--bootstrap", timeout=0)
    flags = ("--old-cluster-is-stopped", "--timeout=120s", "--json")
    rebuild = start_call(run_lazypage, "cluster", "rebuild", *flags)
    assert layer_requested.wait(timeout=120)
    client, created_volumes, opened_volumes = lazypage.Client(timeout=5), [], []
    for volume in NAMES:
        if not capture_error(client.create_volume, volume)[1]:
            client.execute_remote(volume, "CREATE TABLE note AS SELECT 'new cluster' AS text")
            created_volumes.append(volume)
            device = lazypage.Client(token=tokens[volume])
            if not capture_error(device.query_remote, volume, "SELECT * FROM note")[1]:
                opened_volumes.append(volume)
    lazypage.Client().create_volume("unused-name")
    layers_released.set()
    result = rebuild.result()[0]
    report = json.loads(result.stdout)
    listed = json.dumps([report.get("failures"), report.get("deleted_volumes")])
    client = lazypage.Client()
    texts = {it: client.query_remote(it, "SELECT text FROM note").rows[0][0] for it in NAMES}
    deleted = [
        (it["name"], it["deleted_by"]) for it in get_json("volume", "list", "--deleted")["volumes"]
    ]
    lost_volumes = [it for it in created_volumes if texts[it] != "new cluster" and it not in listed]
    actual = f"exit {result.returncode}, {texts}, deleted {deleted}, reported {listed}"
    check_result(f"{name}: no acknowledged row is deleted silently", not lost_volumes, actual)
    check_result(
        f"{name}: the lost volumes' tokens are refused", not opened_volumes, opened_volumes
    )
    if has_forks:
        is_recovered = result.returncode == 0 and set(texts.values()) == {"lost cluster"}
        check_result(f"{name}: the forks keep their names", is_recovered and not deleted, actual)
    cluster.kill_machines()


run_scenario("control: no forks", has_forks=False)
run_scenario("forks", has_forks=True)
run_scenario("forks with empty home shards", has_forks=True, has_other_volumes=False)
exit_with_status()
