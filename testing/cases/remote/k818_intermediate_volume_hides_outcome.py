"""Input: a remote increment with a supplied id commits. Its volume is exported and deleted, on a cluster with one shard.
Another volume has its name for a while. The file is then imported under that name, and the write is repeated.
Expected (P2): the counter is 1, since the first volume is not purged and still has the outcome.
Fault: the search follows `Lineage.replaced_id`, which a creation does not set and a purge interrupts. The counter is 2.
"""

import uuid

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, get_json
from support.deployment import Deployment

INCREMENT = "UPDATE counter SET value = value + 1"

cluster = Deployment(shard_count=1)
assert cluster.start_machines("--bootstrap")
client = cluster.client = lazypage.Client()


def import_and_delete(volume: str, path: str) -> None:
    client.import_file(path, volume)
    client.delete_volume(volume)


def create_and_delete(volume: str, path: str) -> None:
    client.create_volume(volume)
    client.delete_volume(volume)


def import_and_purge(volume: str, path: str) -> None:
    client.import_file(path, volume)
    volume_id = get_json("volume", "info", volume)["volume_id"]
    get_json("volume", "delete", volume, "--purge", "--id", volume_id)


for name, reuse_name in (
    ("control: a deleted import", import_and_delete),
    ("a deleted empty volume", create_and_delete),
    ("a purged import", import_and_purge),
):
    volume = Cluster.create_volume(cluster, "CREATE TABLE counter AS SELECT 0 AS value")
    transaction_id, path = str(uuid.uuid4()), cluster.create_path()
    client.execute_remote(volume, INCREMENT, transaction_id=transaction_id)
    client.export_file(volume, path)
    client.delete_volume(volume)
    reuse_name(volume, path)
    client.import_file(path, volume)
    _, error = capture_error(
        client.execute_remote, volume, INCREMENT, transaction_id=transaction_id
    )
    rows = client.query_remote(volume, "SELECT value FROM counter").rows
    check_result(name, rows == [(1,)], (error and error.kind, rows))
exit_with_status()
