"""Input: a device commits an increment with a transaction id and a read token, and repeats it
offline. It queues another increment on that token, and syncs. No other device writes.
Expected: (K248) each of the two increments commits once, without a conflict.
Fault: the second increment conflicts with the device's own write.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)"
UPDATE_SQL = "UPDATE counter SET value = value + 1"
TRANSACTION_ID = "0123456789abcdef0123456789abcdef"
cluster = Cluster()
for name, is_repeated in (("control: no repetition", False), ("repeated id", True)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    token = device.query("SELECT value FROM counter").read_token
    device.execute(UPDATE_SQL, mode="checked", based_on=token, transaction_id=TRANSACTION_ID)
    device.set_offline(True)
    if is_repeated:
        device.execute(UPDATE_SQL, mode="checked", based_on=token, transaction_id=TRANSACTION_ID)
    _, error = capture_error(device.execute, UPDATE_SQL, mode="checked", based_on=token)
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT value FROM counter")
    check_result(name, rows == [(2,)] and not refusals, (rows, error, refusals))
exit_with_status()
