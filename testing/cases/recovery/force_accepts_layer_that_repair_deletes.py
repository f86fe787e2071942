"""Input: four machines with stores; the shard is on machines 1, 2 and 4. Machine 1 is off while one
volume is edited and collected. Machines 2 and 4 then lose their disks, and machine 3 keeps running.
The operator runs `cluster force node1 --shard 0`, and starts machines 1, 2 and 4.
Expected: the forced shard serves the volume as of node 1's log, or it halts and a rebuild recovers
the volume (O12, O13, O28).
Fault: the check of K211 accepts a swept layer, because store 1 missed its deletion and still lists
it. Store 1's repair then finds the tombstone of store 3, and deletes it. The forced shard's sweep
deletes the newer checkpoint and layer. The whole volume is `Corrupt`, also after a rebuild.
"""

import contextlib
import itertools
import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from support import capture_error, check_result, exit_with_status, run_lazypage, wait_until
from support.storage import TunedCluster

# Store 1 copies the layers of these volumes to the empty stores before it reaches the swept one.
OLDER_VOLUME_COUNT = 60
TUNING = 'retention = "0s"\n[store_tuning]\ndead_timeout = "3s"'


def list_objects(cluster: TunedCluster, prefix: str, *machine_ids: int) -> set[str]:
    names = {name for it in machine_ids for name in cluster.list_store_files(it)}
    return {name for name in names if name.startswith(prefix)}


def delete_directories(cluster: TunedCluster, *names: str) -> None:
    for name in names:
        shutil.rmtree(cluster.directory / "data" / name)


def create_volumes(cluster: TunedCluster) -> str:
    """Returns the last volume. Its layers are on stores 1 and 3, and the checkpoint is not on 3."""
    with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    client = cluster.create_client()
    for index in range(OLDER_VOLUME_COUNT):
        client.import_file(path, f"older{index}")
    cluster.get_json("gc", "older0")
    for index in itertools.count():
        previous_layers = list_objects(cluster, "layers/", 1, 2, 3, 4)
        client.import_file(path, volume := f"jobs{index}")
        cluster.get_json("gc", volume)
        layers = list_objects(cluster, "layers/", 1, 2, 3, 4) - previous_layers
        if layers <= list_objects(cluster, "layers/", 1) & list_objects(cluster, "layers/", 3):
            break
    while list_objects(cluster, "checkpoints/", 3):
        cluster.get_json("gc", volume)
    return volume


def run_scenario(is_forced: bool) -> tuple[bool, str]:
    cluster = TunedCluster(TUNING, machine_count=4)
    volume = create_volumes(cluster)
    time.sleep(0.2)  # The third copies arrive.
    cluster.stop_machines(1)
    with cluster.create_client().open_replica(volume, cluster.create_path()) as replica:
        replica.sync()
        replica.execute("UPDATE job SET status = 'done'")
        replica.sync()
        replica.sync()  # Releases the lease on LSN 1.
    assert wait_until(lambda: cluster.run_client("gc", volume).returncode == 0, timeout=60)
    cluster.stop_machines(2, 4)
    delete_directories(cluster, "node2", "store2", "node4", "store4")

    def find_export_error() -> object:
        client = cluster.create_client(timeout=5)
        return capture_error(client.export_file, volume, cluster.create_path())[1]

    description = ""
    if is_forced:
        checkpoints = list_objects(cluster, "checkpoints/", 3)
        flags = ("--config", cluster.cluster_path, "--shard", 0, "--accept-data-loss")
        run_lazypage("cluster", "force", "node1", *flags, check=True)
        cluster.start_machines(2, 4, 1)
        is_ready = cluster.wait_until_ready(timeout=20)
        wait_until(lambda: not checkpoints & list_objects(cluster, "checkpoints/", 3))
        time.sleep(10)  # The repair ends.
        description = f"after the force: {is_ready=}, error {find_export_error()}; "
    cluster.stop_machines(*cluster.processes)
    delete_directories(cluster, "node1", "node3", *(["node2", "node4"] if is_forced else []))
    cluster.start_machines(*cluster.machine_ids, flags=["--bootstrap"])
    wait_until(lambda: cluster.run_client("volume", "list").returncode == 0)
    exit_code = cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped").returncode
    error = find_export_error()
    return error is None, f"{description}the rebuild exits {exit_code}, error {error}"


SCENARIOS = {"control: a rebuild without the force": False, "a force, then a rebuild": True}
results = ThreadPoolExecutor().map(run_scenario, SCENARIOS.values())
for name, result in zip(SCENARIOS, results, strict=True):
    check_result(name, *result)
exit_with_status()
