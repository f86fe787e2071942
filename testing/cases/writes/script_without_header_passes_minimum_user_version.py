"""Input: an offline replica with an `admin` token, at `user_version` 1, queues a `script` insert of an amount in
dollars. Page 0 is not resident, or (control) it is. A migration converts to cents, and the minimum becomes 2.
Expected: the write is refused with `SchemaOutdated`, as it is with a `write` or `submit` token (W13).
bb9feb3: the write states no version, and commits after the migration.
"""

from support import Cluster, check_result, exit_with_status, run_lazypage, upload_outbox

cluster = Cluster()
for name, open_replica in (
    ("control", cluster.open_resident_replica),
    ("no page 0", cluster.open_replica),
):
    volume = cluster.create_volume(
        "PRAGMA user_version = 1; CREATE TABLE invoice AS SELECT 5 AS amount"
    )
    device = open_replica(volume)
    device.set_offline(True)
    device.execute("INSERT INTO invoice VALUES (7)", mode="script")
    cluster.open_replica(volume).execute(
        "UPDATE invoice SET amount = amount * 100; PRAGMA user_version = 2"
    )
    run_lazypage("volume", "require-user-version", volume, 2, check=True)
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM invoice")
    check_result(name, rows == [(500,)], f"rows {rows}, refusals {refusals}")
exit_with_status()
