"""Input: device_b replaces jobs 1 and 2000 in one commit. Meanwhile, device_a has queued (a) a visit for
job 900, which is not resident and which nobody changes, or (b) an edit of job 900's status, which
device_b edits too. device_a keeps mine for each conflict, up to three times.
Expected: (a) commits without a conflict (L4, L5, W10). (b) is listed with device_b's status, and
keeping mine commits (W19, W20).
bb9feb3: (a) is refused with "refers to a row that has been replaced", again after each resolution.
(b) is listed as deleted by device_b, although the row exists, so keeping mine fails.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

SETUP_SQL = JOBS_SQL + "CREATE TABLE visit(job_id INT REFERENCES job);"
REPLACE_SQL = "REPLACE INTO job(id, status) VALUES (1, 'new'), (2000, 'new')"
UPDATE_SQL = "UPDATE job SET status = 'new' WHERE id IN (1, 2000)"
cluster = Cluster()


def check_commit(name, own_sql, other_sql, query, resident_id, allows_refusal=False):
    volume = cluster.create_volume(SETUP_SQL)
    device_a = cluster.open_replica(volume)
    device_a.query(f"SELECT * FROM visit; SELECT * FROM job WHERE id = {resident_id}")
    device_a.queue_script(own_sql)
    cluster.open_replica(volume).execute(other_sql)
    errors = upload_outbox(device_a)
    is_first_sync_correct = allows_refusal or not errors
    for _ in range(3):
        for conflict in device_a.list_conflicts():
            errors.append(capture_error(device_a.resolve_conflict, conflict, "mine")[1])
        device_a.sync()
    last_errors = [str(error)[:100] for error in errors if error][-1:]
    rows = cluster.read_committed_rows(volume, query)
    check_result(name, rows and is_first_sync_correct, last_errors)


for label, sql in (("control: UPDATE", UPDATE_SQL), ("REPLACE", REPLACE_SQL)):
    check_commit(f"{label} (a)", "INSERT INTO visit VALUES (900)", sql, "SELECT * FROM visit", 7)
    check_commit(
        f"{label} (b)",
        "UPDATE job SET status = 'done' WHERE id = 900",
        f"{sql}; UPDATE job SET status = 'held' WHERE id = 900",
        "SELECT id FROM job WHERE status = 'done'",
        900,
        allows_refusal=True,
    )
exit_with_status()
