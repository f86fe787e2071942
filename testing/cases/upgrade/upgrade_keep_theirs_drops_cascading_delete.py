"""Input: release 0.2.0 queues a `script` write that updates job 1 and deletes job 2, whose note
cascades. Another device deletes job 1. After the upgrade, the application keeps theirs.
Expected: the uncontested DELETE commits (W20, P7.2, K268), or the write stays in the outbox.
Fault: the unchanged note is listed as a `side_effect`, and the resolution drops the DELETE.
compare_changes in conflict/src/side_effects.rs does not find the cascade among the changes
that 0.2.0 recorded.
"""

from support import capture_error, check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE);
    INSERT INTO job VALUES (1, 'open'), (2, 'open');"""
NOTE_SQL = "INSERT INTO note VALUES (1, 2)"
WRITE_SQL = "UPDATE job SET status = 'done' WHERE id = 1; DELETE FROM job WHERE id = 2"
DELETE_SQL = "DELETE FROM job WHERE id = 1"
WRITES = {
    "control-no_cascade": QueuedWrite(SETUP_SQL, "script", WRITE_SQL, DELETE_SQL),
    "control-checked": QueuedWrite(SETUP_SQL + NOTE_SQL, "checked", WRITE_SQL, DELETE_SQL),
    "cascade": QueuedWrite(SETUP_SQL + NOTE_SQL, "script", WRITE_SQL, DELETE_SQL),
}

for volume, replica in upgrade_with_writes("0.2.0", WRITES).items():
    replica.sync()
    (conflict,) = replica.list_conflicts()
    _, error = capture_error(replica.resolve_conflict, conflict, "theirs")
    replica.sync()
    rows = replica.query("SELECT * FROM job").rows
    listed_rows = [(row.table, row.key, row.cause) for row in conflict.rows]
    is_kept = not rows or replica.list_outbox()
    check_result(volume.replace("-", ": "), is_kept, (rows, listed_rows, error))
exit_with_status()
