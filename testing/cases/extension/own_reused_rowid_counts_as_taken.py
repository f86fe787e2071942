"""Input: a table has a TEXT primary key. An offline COMMIT of the extension deletes its rows and
inserts new ones, as a form that saves a list does. Another device changes only another table. The
application runs the recovery of docs/reference/sqlite-extension.md.
Expected: (C33, C34) the conflict has no rows, and `mine` commits the list.
3c1cac0: a DELETE by key does not release its hidden rowid, so the device's own deleted row counts
as another device's. `mine` fails with "another device has taken the rowid", since a quantity has
that number.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, run_offline_race

SAVE_SQL = """BEGIN; DELETE FROM part WHERE quantity > 0;
    INSERT INTO part VALUES ('hose', 2), ('seal', 1); COMMIT"""

cluster = Cluster()
for name, option in (("control: WITHOUT ROWID", "WITHOUT ROWID"), ("a hidden rowid", "")):
    setup_sql = f"""{JOBS_SQL} CREATE TABLE part(code TEXT PRIMARY KEY, quantity) {option};
        INSERT INTO part VALUES ('bolt', 5), ('nut', 5);"""
    conflicts, rows = run_offline_race(
        cluster, SAVE_SQL, ["UPDATE job SET status = 'done'"], "SELECT * FROM part", setup_sql
    )
    actual = f"committed {rows}, {len(conflicts)} conflicts"
    check_result(name, rows == [("hose", 2), ("seal", 1)], actual)
exit_with_status()
