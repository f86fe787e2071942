"""Input: a replica shows a rowid for an insert with a supplied id, which another replica has
committed as rowid 1. Before a sync, it discards that insert, or a later write that contains that rowid.
Then it deletes the row with the shown rowid, which is another device's.
Expected: (W14, W17) the DELETE is blocked, since no error has reported that rowid as void.
Fault: the other device's row is deleted.
"""

import itertools
import uuid

from support import MODES, Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, priority); CREATE TABLE payment(amount)"
INSERT_SQL = "INSERT INTO job(priority) VALUES (0)"
DELETE_SQL = "DELETE FROM job WHERE id = ?"

cluster = Cluster("--shards", 1)
for discarded, mode in itertools.product(("control", "the payment", "the insert"), MODES):
    volume = cluster.create_volume(SETUP_SQL)
    insert_id, payment_id = str(uuid.uuid4()), str(uuid.uuid4())
    with cluster.open_resident_replica(volume) as device, cluster.open_replica(volume) as other:
        other.execute(INSERT_SQL, transaction_id=insert_id)
        device.sync()
        device.query("PRAGMA integrity_check")
        device.set_offline(True)
        device.execute(INSERT_SQL, mode="strict", transaction_id=insert_id)
        [(shown_id,)] = device.query("SELECT max(id) FROM job").rows
        other.execute(f"INSERT INTO job VALUES ({shown_id}, 7)")
        if discarded == "the insert":
            device.discard_write(insert_id)
        device.set_offline(False)
        assert len(device.sync().committed) == 1
        device.query("PRAGMA integrity_check")
        device.set_offline(True)
        if discarded == "the payment":
            device.execute(
                f"INSERT INTO payment VALUES ({shown_id})", mode=mode, transaction_id=payment_id
            )
            device.discard_write(payment_id)
        for name, expected in (
            ("first DELETE", [(1,), (shown_id,)]),
            ("DELETE after the error", [(1,)]),
        ):
            _, error = capture_error(device.execute, DELETE_SQL, (shown_id,), mode=mode)
            upload_outbox(device)
            rows = cluster.read_committed_rows(volume, "SELECT id FROM job")
            check_result(f"{discarded}, {mode}: {name}", rows == expected, f"{rows=}, {error=}")
exit_with_status()
