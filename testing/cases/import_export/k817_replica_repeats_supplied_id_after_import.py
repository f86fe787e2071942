"""Input: an increment with a supplied id commits. Its volume is exported, deleted and imported under the same name,
on a cluster with one shard. A new, synced replica repeats the write with that id.
Expected (P2): the counter is 1. The repetition gets the first outcome or `OutcomeUnknown`, as a remote write does.
Fault: only a remote write searches the records of the replaced volume, so the counter is 2.
"""

import uuid

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.deployment import Deployment

INCREMENT = "UPDATE counter SET value = value + 1"

cluster = Deployment(shard_count=1)
assert cluster.start_machines("--bootstrap")
client = cluster.client = lazypage.Client()


def write_remotely(volume: str, transaction_id: str) -> None:
    client.execute_remote(volume, INCREMENT, transaction_id=transaction_id)


def write_on_replica(volume: str, transaction_id: str) -> None:
    with Cluster.open_replica(cluster, volume) as replica:
        replica.execute(INCREMENT, mode="script", transaction_id=transaction_id)


for name, run_write in (("control: remote", write_remotely), ("a replica", write_on_replica)):
    volume = Cluster.create_volume(cluster, "CREATE TABLE counter AS SELECT 0 AS value")
    transaction_id, path = str(uuid.uuid4()), cluster.create_path()
    run_write(volume, transaction_id)
    client.export_file(volume, path)
    client.delete_volume(volume)
    client.import_file(path, volume)
    _, error = capture_error(run_write, volume, transaction_id)
    rows = client.query_remote(volume, "SELECT value FROM counter").rows
    check_result(name, rows == [(1,)], (error and error.kind, rows))
exit_with_status()
