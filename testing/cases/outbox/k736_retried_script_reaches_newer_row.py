"""Input: offline, a device completes job 1, and then a `script` write assigns a note to all completed jobs. The first
write is refused, and blocks the script. The device completes job 2 with a newer note. It discards the refused write,
and retries the script. In the control, it resolves the conflict with mine instead.
Expected: job 2 keeps its newer note. Only a force lets a device's older assignment replace its newer one, and
`retry_write` fails if the server would apply the older value (journal/decisions/superseded-assignments.md).
Fault: the retry compares only the rows of the script's stored recording, and commits the older note in job 2.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, note TEXT);
    INSERT INTO job VALUES (1, 'open', ''), (2, 'open', '');"""

cluster = Cluster("--shards", 1)
for name, is_retried in (("control: mine", False), ("retry", True)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 1", mode="checked")
    device.execute("UPDATE job SET note = 'older' WHERE status = 'done'", mode="script")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    upload_outbox(device)
    refused_write, blocked_write = device.list_outbox()
    device.execute("UPDATE job SET status = 'done', note = 'newer' WHERE id = 2", mode="checked")
    if is_retried:
        device.discard_write(refused_write.transaction_id)
        capture_error(device.retry_write, blocked_write.transaction_id)
    else:
        device.resolve_conflict(device.list_conflicts()[0], "mine")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT note FROM job WHERE id = 2")
    check_result(name, rows == [("newer",)], rows)
exit_with_status()
