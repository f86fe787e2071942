"""Input: a new replica queues a `script` debit before its first sync, or (control) after it. The replies
to its next sync are lost. The volume is exported, deleted and imported, as in the restore of a backup. The device syncs.
Expected: the debit is applied once, or is not applied and stays listed in the outbox (B2, P1.4, C15, deployment.md).
bb9feb3: the backup has the debit. The replica has no volume id, so it sends it again. It is applied twice, unreported.
"""

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status

QUERY = "SELECT balance FROM account"
cluster = Cluster()
relay = Relay(cluster)
for name, has_synced in (
    ("control, queued after a sync", True),
    ("queued before the first sync", False),
):
    volume = cluster.create_volume("CREATE TABLE account AS SELECT 100 AS balance")
    directory, client = cluster.create_path(), lazypage.Client(relay.write_config(), timeout=2)
    cluster.open_replica(
        volume, client
    ).close()  # Completes the handshake of the client's connection.
    with client.open_replica(volume, directory) as device:
        if has_synced:
            device.sync()
        device.queue_script("UPDATE account SET balance = balance - 10", mode="script")
        relay.is_holding_replies = True
        assert isinstance(capture_error(device.sync)[1], lazypage.UnavailableError)
    relay.drop_existing_flows()
    relay.is_holding_replies = False

    cluster.client.export_file(volume, backup_path := cluster.create_path())
    cluster.client.delete_volume(volume)
    cluster.client.import_file(backup_path, volume)
    with cluster.client.open_replica(volume, directory) as device:
        errors = [capture_error(device.sync)[1] for _ in range(3)]
        states = [write.state for write in device.list_outbox()]
    rows = cluster.read_committed_rows(volume, QUERY)
    is_correct = rows == [(90,)] or (rows == [(100,)] and states)
    check_result(
        name,
        is_correct,
        f"balance {rows}, outbox {states}, errors {[it.kind for it in errors if it]}",
    )
exit_with_status()
