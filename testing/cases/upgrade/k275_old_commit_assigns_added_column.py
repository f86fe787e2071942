"""K275. Input: release 0.2.0 queues an extension COMMIT that sets `status`, and another device sets the
added column `tag`. The stored SQL also assigns the default to `tag`.
Expected: (W19, W20) the conflict lists `tag` with both values, and `theirs` keeps both devices' edits.
"""

from support import check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'), (2, 'open'); ALTER TABLE job ADD COLUMN tag DEFAULT 'none'"""
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = {}"
TAG_SQL = "UPDATE job SET tag = 'urgent' WHERE id = 2"
WRITES = {
    volume: QueuedWrite(SETUP_SQL, "extension", UPDATE_SQL.format(job_id), TAG_SQL)
    for volume, job_id in (("control", 1), ("same_row", 2))
}

for volume, replica in upgrade_with_writes("0.2.0", WRITES).items():
    replica.sync()
    (conflict,) = replica.list_conflicts()
    cells = [(cell.name, cell.mine, cell.theirs) for row in conflict.rows for cell in row.columns]
    expected_cells = [("tag", "none", "urgent")] if volume == "same_row" else []
    check_result(f"{volume}: listed", cells == expected_cells, cells)
    replica.resolve_conflict(conflict, "theirs")
    replica.sync()
    rows = replica.query("SELECT sum(status = 'done'), sum(tag = 'urgent') FROM job").rows
    check_result(volume, rows == [(1, 1)], rows)
exit_with_status()
