"""Input: offline, a trigger updates job 1, and the device deletes that job and inserts it again.
Another device deletes job 1, and inserts a new job 1 with 7 hours.
Expected: the conflict shows the 7 hours, and `theirs` does not overwrite them (P8.3).
Fault: the conflict lists only a deleted row, and `theirs` stores 10 hours in the new job.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, name, hours);
    CREATE TABLE entry(job_id, hours);
    CREATE TRIGGER copy_hours AFTER INSERT ON entry
    BEGIN UPDATE job SET hours = NEW.hours WHERE id = NEW.job_id; END;
    INSERT INTO job VALUES (1, 'old', 0);"""
EDITS = ["INSERT INTO entry VALUES (1, 10)", "DELETE FROM job WHERE id = 1"]


def check_edits(name: str, edits: list[str]) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    for sql in edits:
        replica.execute(sql)
    cluster.open_replica(volume).execute("DELETE FROM job; INSERT INTO job VALUES (1, 'theirs', 7)")
    upload_outbox(replica)
    (conflict,) = replica.list_conflicts()
    shown_values = [column.theirs for row in conflict.rows for column in row.columns]
    capture_error(replica.resolve_conflict, conflict.token, "theirs")
    replica.sync()
    rows = cluster.read_committed_rows(volume, "SELECT name, hours FROM job")
    check_result(name, 7 in shown_values and rows == [("theirs", 7)], (shown_values, rows))


cluster = Cluster()
check_edits("control: the job stays deleted", EDITS)
check_edits("the job is inserted again", [*EDITS, "INSERT INTO job VALUES (1, 'mine', 12)"])
exit_with_status()
