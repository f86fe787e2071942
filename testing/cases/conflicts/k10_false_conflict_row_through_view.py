"""K10.
Input: an offline write sets `job.edits` through a view and then directly, and edits a note. Another
device edits only that note.
Expected: (W19, W20) the conflict lists only the note, and keeping theirs commits the job's edit.
bb9feb3: it also lists the job, with the never committed `base` 6, and keeping theirs is refused.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, edits INT); INSERT INTO job VALUES (1, 0);
    CREATE TABLE note(id INTEGER PRIMARY KEY, text); INSERT INTO note VALUES (1, 'base');
    CREATE VIEW job_view AS SELECT * FROM job;
    CREATE TRIGGER update_view INSTEAD OF UPDATE ON job_view
    BEGIN UPDATE job SET edits = NEW.edits WHERE id = OLD.id; END;"""

cluster = Cluster("--shards", 1)
for name, target in (("control: no view", "job"), ("through the view", "job_view")):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(
        f"""UPDATE {target} SET edits = 6 WHERE id = 1;
        UPDATE job SET edits = edits + 2 WHERE id = 1; UPDATE note SET text = 'mine'"""
    )
    cluster.open_replica(volume).execute("UPDATE note SET text = 'theirs'")
    upload_outbox(device)
    (conflict,) = device.list_conflicts()
    cells = [
        (row.table, it.base, it.mine, it.theirs) for row in conflict.rows for it in row.columns
    ]
    check_result(f"{name}: listing", cells == [("note", "base", "mine", "theirs")], cells)
    _, error = capture_error(device.resolve_conflict, conflict, "theirs")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT edits, text FROM job, note")
    check_result(f"{name}: keep theirs", rows == [(8, "theirs")], f"{rows}, {error=}")
exit_with_status()
