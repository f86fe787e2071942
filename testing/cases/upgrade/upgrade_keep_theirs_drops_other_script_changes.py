"""Input: release 0.2.0 queues a `script` write that updates notes 1 and 2. Another device deletes
note 1. After the upgrade, the write is refused, and the application keeps theirs.
Expected: the update of note 2, which nobody else changed, commits (W20, P7.2), as it does with
either release alone. Otherwise the resolution fails, and the write stays in the outbox.
Fault: note 2 is listed as a `side_effect`, because compare_changes in
conflict/src/side_effects.rs reads old changes from samples, which such a recording lacks.
The resolution succeeds, and drops that update. The outbox is empty.
"""

from support import capture_error, check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE note(id INTEGER PRIMARY KEY, body);
    INSERT INTO note VALUES (1, 'old'), (2, 'old')"""
FIRST_SQL, SECOND_SQL = (f"UPDATE note SET body = 'mine' WHERE id = {key};" for key in (1, 2))
DELETE_SQL = "DELETE FROM note WHERE id = 1"
WRITES = {
    "control": QueuedWrite(SETUP_SQL, "checked", FIRST_SQL + SECOND_SQL, DELETE_SQL),
    "script_mode": QueuedWrite(SETUP_SQL, "script", FIRST_SQL + SECOND_SQL, DELETE_SQL),
}

for volume, replica in upgrade_with_writes("0.2.0", WRITES).items():
    replica.sync()
    (conflict,) = replica.list_conflicts()
    _, error = capture_error(replica.resolve_conflict, conflict, "theirs")
    replica.sync()
    rows = replica.query("SELECT * FROM note").rows
    is_kept = rows == [(2, "mine")] or replica.list_outbox()
    listed_rows = [(row.key, row.cause) for row in conflict.rows]
    check_result(f"{volume}: the update of note 2 is kept", is_kept, (rows, listed_rows, error))
exit_with_status()
