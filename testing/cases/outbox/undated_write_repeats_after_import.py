"""B2, P2.3 (K325): a write from before the first sync is applied twice after a restore.

Input: a `script` write is queued before the first sync, and the replica is backed up. It commits.
The volume is replaced by an import of its export, in its cluster or in another. The backup syncs.
Expected: the write is `unknown`, also after a retry, and only a force applies it again.
Fault: the plain sync commits it again, without any error.
Controls: the same write, queued after the first sync. A write that is queued after the restore, or
before the import of a declared new database, commits.
"""

import shutil
from pathlib import Path

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, get_json


def queue_payment(client: lazypage.Client, volume: str, is_synced: bool = False) -> Path:
    with client.open_replica(volume, directory := cluster.create_path()) as replica:
        if is_synced:
            replica.sync()
        replica.queue_script("UPDATE payment SET amount = amount + 5", mode="script")
    return directory


def sync_replica(target: Cluster, volume: str, directory: Path) -> tuple[int, list[str]]:
    """Returns the amount, and the state of each write that is not applied."""
    with target.client.open_replica(volume, directory) as replica:
        capture_error(replica.sync)
        states = [write.state for write in replica.sync().conflicts]
    return target.read_committed_rows(volume, "SELECT amount FROM payment")[0][0], states


def commit_and_export(is_synced: bool) -> tuple[str, Path, Path]:
    """Returns the volume, the replica's backup and the export."""
    volume = cluster.create_volume("CREATE TABLE payment AS SELECT 0 AS amount")
    directory = queue_payment(cluster.client, volume, is_synced)
    backup = shutil.copytree(directory, cluster.create_path())
    assert sync_replica(cluster, volume, directory) == (5, [])
    cluster.client.export_file(volume, path := cluster.create_path())
    return volume, backup, path


def check_backup(name: str, target: Cluster, volume: str, backup: Path) -> None:
    actual = sync_replica(target, volume, backup)
    check_result(name, actual == (5, ["unknown"]), actual)
    for method, expected in (("retry_write", (5, ["unknown"])), ("force_write", (10, []))):
        with target.client.open_replica(volume, backup) as replica:
            for write in replica.list_outbox():
                getattr(replica, method)(write.transaction_id)
        actual = sync_replica(target, volume, backup)
        check_result(f"{name}: {method}", actual == expected, actual)
    actual = sync_replica(target, volume, queue_payment(target.client, volume))
    check_result(f"control: {name}: a later write", actual == (15, []), actual)


cluster = Cluster("--shards", 1)
volume, backup, path = commit_and_export(True)
cluster.client.delete_volume(volume)
cluster.client.import_file(path, volume)
actual = sync_replica(cluster, volume, backup)
check_result("control: queued after the first sync", actual == (5, ["unknown"]), actual)

directory = queue_payment(cluster.client, "first-import")
get_json("import", "--new", path, "first-import")
actual = sync_replica(cluster, "first-import", directory)
check_result("control: queued before the first import", actual == (10, []), actual)

for flags in ([], ["--purge"]):
    volume, backup, path = commit_and_export(False)
    get_json("volume", "delete", volume, *flags)
    cluster.client.import_file(path, volume)
    check_backup(f"deleted with {flags}", cluster, volume, backup)

volume, backup, path = commit_and_export(False)
other_cluster = Cluster("--shards", 1)
get_json("import", "--restore", path, volume)
check_backup("another cluster", other_cluster, volume, backup)
exit_with_status()
