"""Input: an offline `script` write inserts an invoice with a random id for each job that has none.
The invoice copies the job's UUID. A later write edits that job by its UUID. Another device has
made the invoice first.
Expected: the later write commits, as at 3c1cac0: it names no row of the first (W14).
Fault: the copied UUID counts as a random key of a row that did not commit.
The edit is `Blocked`, and neither a retry nor a force applies it.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

JOB_ID = "6f1c2a9e-51d4-4c0b-9a57-0e3d8b7c4f21"
SETUP_SQL = f"""
    CREATE TABLE job(id TEXT PRIMARY KEY, report);
    INSERT INTO job VALUES ('{JOB_ID}', NULL);
    CREATE TABLE invoice(id TEXT PRIMARY KEY, job_id REFERENCES job);"""
INVOICE_SQL = """INSERT INTO invoice SELECT {}, id FROM job
    WHERE id NOT IN (SELECT job_id FROM invoice)"""
UPDATE_SQL = "UPDATE job SET report = 'repaired' WHERE id = ?"

cluster = Cluster()


def check_later_write(name: str, insert_sql: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(insert_sql, mode="script")
    device.execute(UPDATE_SQL, (JOB_ID,))
    cluster.open_replica(volume).execute(insert_sql)
    refusals = upload_outbox(device)
    check_result(f"{name}: sync", not refusals, refusals)
    errors = []
    for recover_write in (device.retry_write, device.force_write):
        for write in device.sync().conflicts:
            errors.append(capture_error(recover_write, write.transaction_id)[1])
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT report FROM job")
    check_result(f"{name}: retry and force", rows == [("repaired",)], (rows, errors))


check_later_write("control: a constant id", INVOICE_SQL.format("'first'"))
check_later_write("a random id", INVOICE_SQL.format("hex(randomblob(16))"))
exit_with_status()
