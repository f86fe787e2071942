"""Input: an offline device copies three template rows with INSERT ... SELECT in `script` mode, and
reads their rowids. Another device edits one value of the template, or adds a column with a default.
The same three rows are inserted in the same order. The device stores one of the rowids in a note,
before or after its sync.
Expected: a new rowid is final on the device (W17), and an added column causes no conflict (W12).
Fault: the rows commit under other rowids, and the sync reports nothing. A note written after the
sync commits with the rowid of no row. One that was queued before it is `Blocked`. bb9feb3 passes.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE template(name, minutes, author);
    CREATE TABLE task(id INTEGER PRIMARY KEY, name, minutes);
    CREATE TABLE note(task_id INT, body);
    INSERT INTO template VALUES ('pump', 5, 'a'), ('valve', 5, 'a'), ('filter', 5, 'a');"""
NOTE_SQL = "INSERT INTO note VALUES (?, 'leaks')"
NOTE_QUERY = "SELECT name, body FROM note LEFT JOIN task ON task.id = task_id"
TASK_QUERY = "SELECT name, id FROM task ORDER BY id"

cluster = Cluster()


def check_rowids(name: str, other_sql: str, is_note_queued: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    copy_sql = "INSERT INTO task(name, minutes) SELECT name, minutes FROM template"
    device.execute(copy_sql, mode="script")
    shown_rowids = dict(device.query(TASK_QUERY).rows)
    if is_note_queued:
        device.execute(NOTE_SQL, (shown_rowids["pump"],))
    cluster.open_replica(volume).execute(other_sql)
    refusals = upload_outbox(device)
    if not is_note_queued:
        device.execute(NOTE_SQL, (shown_rowids["pump"],))
    notes = cluster.read_committed_rows(volume, NOTE_QUERY)
    rowids = dict(cluster.read_committed_rows(volume, TASK_QUERY))
    offsets = {task: rowid - shown_rowids[task] for task, rowid in rowids.items()}
    check_result(
        f"{name}, {is_note_queued=}",
        notes == [("pump", "leaks")] and rowids == shown_rowids and not refusals,
        f"notes {notes}, rowid offsets {offsets}, refusals {refusals}",
    )


for is_queued in (False, True):
    check_rowids("control: a value that is not copied", "UPDATE template SET author = 1", is_queued)
    check_rowids("a copied value", "UPDATE template SET minutes = 6 WHERE name = 'pump'", is_queued)
    check_rowids("an added column", "ALTER TABLE task ADD COLUMN is_done DEFAULT 0", is_queued)
exit_with_status()
