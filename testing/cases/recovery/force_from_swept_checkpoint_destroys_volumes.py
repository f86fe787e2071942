"""Input: four machines with stores. Machine 1 is off while the volumes are edited and collected, so
its store misses the deletion of its node's checkpoint. The others then lose power and their nodes'
directories, but no object. The operator runs `cluster force node1`, and then `cluster rebuild`.
Expected: force serves each volume as of node 1's log, or does not start, and the rebuild recovers
it (O12, O13; replication.md: "a replica whose checkpoint has been deleted never starts").
bb9feb3: node 1 loads the deleted checkpoint from its own store, although some of its layers are
gone. Those volumes are `Corrupt`. Its sweep then deletes the newest checkpoint and the intact
layers, so no rebuild can recover them. Without the force (control), the rebuild recovers all.
"""

import contextlib
import shutil
import sqlite3
import time

from support import capture_error, check_result, exit_with_status, run_lazypage, wait_until
from support.storage import TunedCluster

TUNING = 'retention = "0s"\n[store_tuning]\ndead_timeout = "3s"'
VOLUMES = [f"jobs{index}" for index in range(24)]


def list_checkpoints(cluster: TunedCluster, *machine_ids: int) -> set[str]:
    names = {name for it in machine_ids for name in cluster.list_store_files(it)}
    return {name for name in names if name.startswith("checkpoints/")}


def list_unreadable_volumes(cluster: TunedCluster) -> list[str]:
    client = cluster.create_client(timeout=2)
    errors = {it: capture_error(client.export_file, it, cluster.create_path())[1] for it in VOLUMES}
    return [f"{volume}: {error.kind}" for volume, error in errors.items() if error]


def delete_node_directories(cluster: TunedCluster, *machine_ids: int) -> None:
    for machine_id in machine_ids:
        shutil.rmtree(cluster.directory / f"data/node{machine_id}", ignore_errors=True)


def create_halted_cluster() -> TunedCluster:
    cluster = TunedCluster(TUNING, machine_count=4)
    with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    for volume in VOLUMES:
        cluster.create_client().import_file(path, volume)
    while not list_checkpoints(cluster, 1):
        cluster.get_json("gc", VOLUMES[0])
        time.sleep(7)  # The idle checkpoint and its sweep follow.
    cluster.stop_machines(1)
    client = cluster.create_client()
    for volume in VOLUMES:
        with client.open_replica(volume, cluster.create_path()) as replica:
            replica.sync()
            replica.execute("UPDATE job SET status = 'done'")
            replica.sync()
            replica.sync()  # Releases the lease on LSN 1.
        cluster.get_json("gc", volume)
    cluster.stop_machines(2, 3, 4)
    delete_node_directories(cluster, 2, 3, 4)
    return cluster


def rebuild_cluster(cluster: TunedCluster) -> list[str]:
    """Returns the volumes that are unreadable after a rebuild."""
    delete_node_directories(cluster, *cluster.machine_ids)
    cluster.start_machines(*cluster.machine_ids, flags=["--bootstrap"])
    wait_until(lambda: cluster.run_client("volume", "list").returncode == 0)
    cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped")
    failures = list_unreadable_volumes(cluster)
    cluster.stop_machines(*cluster.machine_ids)
    return failures


failures = rebuild_cluster(create_halted_cluster())
check_result("control: rebuild without a force", not failures, failures)

cluster = create_halted_cluster()
checkpoints = list_checkpoints(cluster, 2, 3, 4)
flags = ("--config", cluster.cluster_path, "--accept-data-loss")
if run_lazypage("cluster", "force", "node1", *flags).returncode == 0:
    cluster.start_machines(*cluster.machine_ids)
    if wait_until(lambda: cluster.read_monitoring(1, "/health/ready")[0] == 200):
        failures = list_unreadable_volumes(cluster)
        check_result("the forced node is ready", not failures, failures)
        wait_until(lambda: not checkpoints & list_checkpoints(cluster, 2, 3, 4))
        time.sleep(2)
    cluster.stop_machines(*cluster.machine_ids)
failures = rebuild_cluster(cluster)
check_result("rebuild after the force", not failures, failures)
exit_with_status()
