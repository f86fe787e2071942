"""Input: a table has an added column `price REAL DEFAULT 0`. Release 0.2.0 queues a `strict` update
of that column in an older row. Another device writes another table. After the upgrade, the write is
stale, and the application keeps theirs.
Expected: no row is listed, and the write commits (W19, W20), as if this release had queued it.
Fault: K205 remains for recordings of 0.2.0. The row is listed as `assigned`, with base 0 and theirs
0.0, so the resolution drops the update.
"""

from support import check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE log(text); CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'); ALTER TABLE job ADD COLUMN price {} DEFAULT 0"""
UPDATE_SQL, INSERT_SQL = "UPDATE job SET price = 5 WHERE id = 1", "INSERT INTO log VALUES ('a')"
WRITES = {
    volume: QueuedWrite(SETUP_SQL.format(column_type), "strict", UPDATE_SQL, INSERT_SQL)
    for volume, column_type in (("control", "INTEGER"), ("real_column", "REAL"))
}

for volume, replica in upgrade_with_writes("0.2.0", WRITES).items():
    replica.sync()
    (conflict,) = replica.list_conflicts()
    replica.resolve_conflict(conflict, "theirs")
    replica.sync()
    rows = replica.query("SELECT price FROM job").rows
    listed_values = [(it.base, it.theirs) for row in conflict.rows for it in row.columns]
    check_result(f"{volume}: the update commits", rows == [(5,)], (rows, listed_values))
exit_with_status()
