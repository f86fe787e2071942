"""K13.
Input: an offline device queues a `strict` write, and then a `checked` edit of job 2. Another device
deletes that job, and inserts an equal one that reuses its rowid.
Expected: (P8.2) the edit does not reach the new job, also if it is retried. It does commit on a job
that the device's own `strict` write has inserted.
Fault: behind any `strict` write, only the values of the row are compared.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'), (2, 'open');"""
REUSE_SQL = "DELETE FROM job WHERE id = 2; INSERT INTO job(status) VALUES ('open')"

cluster = Cluster("--shards", 1)
for name, strict_sql, concurrent_sql, expected in (
    ("control: its own reuse", REUSE_SQL, None, "done"),
    ("another device's reuse", "UPDATE job SET status = 'late' WHERE id = 1", REUSE_SQL, "open"),
):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(strict_sql, mode="strict")
    [(job_id,)] = device.query("SELECT max(id) FROM job").rows
    device.execute(f"UPDATE job SET status = 'done' WHERE id = {job_id}")
    if concurrent_sql:
        cluster.open_replica(volume).execute(concurrent_sql)
    if upload_outbox(device):
        capture_error(device.retry_write, device.list_outbox()[0].transaction_id)
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, f"SELECT status FROM job WHERE id = {job_id}")
    check_result(name, rows == [(expected,)], f"{rows=}, {refusals=}")
exit_with_status()
