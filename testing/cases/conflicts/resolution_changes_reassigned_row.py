"""Input: an offline write changes job 1, and updates job 2 or adds a note to it. Another device
deletes job 2, and inserts an equal job that reuses its rowid. The application keeps theirs.
(a) The other device has also edited job 1. (b) It has not.
Expected: as with a new job that differs, (a) the new job is unchanged (P8.2, W10, K13), and (b) the
uncontested update of job 1 is kept (W20).
Fault: ReusedRowids in core/src/script/rowid_history.rs omits `assignments` from a conflict, so the
listing takes job 2 for the same row. (a) It is not listed, and the resolution commits on the new
job. (b) Both jobs are listed as `failed`, and the resolution discards the whole write.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, customer, status);
    CREATE TABLE note(job_id REFERENCES job);
    INSERT INTO job VALUES (1, 'Ames', 'open'), (2, 'Bell', 'open')"""
REUSE_SQL = """DELETE FROM job WHERE id = 2;
    INSERT INTO job(customer, status) VALUES ('{}', 'open'), ('Dunn', 'open');"""
EDIT_SQL = "UPDATE job SET status = 'theirs' WHERE id = 1"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id <= 2"
NOTE_SQL = "UPDATE job SET status = 'done' WHERE id = 1; INSERT INTO note VALUES (2)"
QUERY = "SELECT id FROM job WHERE status = 'done' UNION SELECT job_id FROM note"
cluster = Cluster()

for prefix, customer in (("control: another customer: ", "Cole"), ("", "Bell")):
    for name, sql, edit_sql, expected in (
        ("(a) update", UPDATE_SQL, EDIT_SQL, []),
        ("(a) note", NOTE_SQL, EDIT_SQL, []),
        ("(b) update", UPDATE_SQL, "", [(1,)]),
    ):
        volume = cluster.create_volume(SETUP_SQL)
        device, other_device = (cluster.open_resident_replica(volume) for _ in range(2))
        device.set_offline(True)
        device.execute(sql, mode="checked")
        other_device.execute(REUSE_SQL.format(customer) + edit_sql)
        upload_outbox(device)
        listed_rows = []
        for conflict in device.list_conflicts():
            listed_rows += [(row.key, row.cause) for row in conflict.rows]
            device.resolve_conflict(conflict, "theirs")
        device.sync()
        rows = cluster.read_committed_rows(volume, QUERY)
        check_result(prefix + name, rows == expected, (rows, listed_rows))
exit_with_status()
