"""Input: an offline `strict` write inserts job 8. A later write stores a computed date in job 2.
Another device takes rowid 8. The application discards the insert, and retries or forces the update.
Expected: the update commits, as at 3c1cac0, since it does not use job 8 (W23).
Fault: since K262, the `08` of the stored '2027-01-08' counts as that rowid, so the update can only
be discarded. With CURRENT_TIMESTAMP, any rowid below 60 can match.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, title, due_date);
    INSERT INTO job VALUES (2, 'pump', '{}'), (7, 'valve', NULL)"""

cluster = Cluster()
for name, old_date, expected_date in (
    ("control: day 9", "2027-01-08", "2027-01-09"),
    ("day 8", "2027-01-07", "2027-01-08"),
):
    volume = cluster.create_volume(SETUP_SQL.format(old_date))
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    insert = device.execute("INSERT INTO job(title) VALUES ('mine')", mode="strict")
    device.execute("UPDATE job SET due_date = date(due_date, '+1 day') WHERE id = 2")
    cluster.open_replica(volume).execute("INSERT INTO job(title) VALUES ('theirs')")
    upload_outbox(device)
    device.discard_write(insert.transaction_id)
    for recover_write in (device.retry_write, device.force_write):
        for write in device.sync().conflicts:
            capture_error(recover_write, write.transaction_id)
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT due_date FROM job WHERE id = 2")
    check_result(name, rows == [(expected_date,)], (rows, refusals))
exit_with_status()
