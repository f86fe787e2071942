"""Input: a payment commits under a supplied id, from another replica. This replica has shown its
amount as a rowid, without committing it. It repeats the payment offline, and follows the error's advice.
Expected: (P7.3, C9, K324) the payment is applied once, and a later write with that rowid is still blocked.
Fault: `Blocked`, with the advice to submit a new write, which pays twice.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, priority); CREATE TABLE payment(amount)"
INSERT_SQL = "INSERT INTO job(priority) VALUES (0)"

cluster = Cluster("--shards", 1)
for name, offset, syncs_before_delete in (
    ("control: another number", 1000, True),
    ("the void rowid", 0, True),
    ("the void rowid, and a queued DELETE", 0, False),
):
    volume = cluster.create_volume(SETUP_SQL)
    insert_id, payment_id = str(uuid.uuid4()), str(uuid.uuid4())
    other_device = cluster.open_replica(volume)
    other_device.execute(INSERT_SQL, transaction_id=insert_id)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(INSERT_SQL, mode="strict", transaction_id=insert_id)
    [(shown_id,)] = device.query("SELECT max(id) FROM job").rows
    payment_sql = f"INSERT INTO payment VALUES ({shown_id + offset})"
    other_device.execute(payment_sql, transaction_id=payment_id)
    other_device.execute(f"INSERT INTO job VALUES ({shown_id}, 7)")
    assert not upload_outbox(device)
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    _, error = capture_error(device.execute, payment_sql, transaction_id=payment_id)
    if error:
        device.execute(payment_sql)
    if syncs_before_delete:
        assert not upload_outbox(device)
    capture_error(device.execute, f"DELETE FROM job WHERE id = {shown_id}")
    upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT amount FROM payment")
    check_result(name, len(rows) == 1, f"{rows=}, {error=}")
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job")
    check_result(f"{name}: the other device's row", rows == [(1,), (shown_id,)], rows)
exit_with_status()
