"""No statement of an offline COMMIT of the extension fails or skips a row. Another device inserts unrelated rows.

Expected: the conflict has no rows, so the manual's recovery commits (docs/reference/sqlite-extension.md, "Offline COMMITs").
Fault: the columns of every constraint that could have failed are compared in all rows.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, run_offline_race

SETUP_SQL = """
    CREATE UNIQUE INDEX job_by_title ON job(title);
    CREATE TABLE photo(note_id INT REFERENCES note);
    INSERT INTO note VALUES (1, 101, 'text');"""
UNRELATED_SQL = "INSERT INTO job VALUES (500, 'gate', 'open'); INSERT INTO note VALUES (500, 500, ''); INSERT INTO photo VALUES (500)"
DELETE_SQL = "DELETE FROM note WHERE job_id = {}; DELETE FROM note WHERE job_id = {}"

cluster = Cluster()
for name, sql in [
    ("control: the empty DELETE is first", DELETE_SQL.format(102, 101)),
    ("the empty DELETE is second", DELETE_SQL.format(101, 102)),
    ("UPDATE OR IGNORE changes its row", "UPDATE OR IGNORE job SET title = 'new' WHERE id = 101"),
    (
        "each of two UPDATEs precedes the insert of its row",
        "; ".join(
            f"UPDATE job SET title = {key} WHERE id = {key}; INSERT INTO job VALUES ({key}, {key}, '')"
            for key in (10, 11)
        ),
    ),
]:
    conflicts, _ = run_offline_race(
        cluster, f"BEGIN; {sql}; COMMIT", [UNRELATED_SQL], "SELECT 1", JOBS_SQL + SETUP_SQL
    )
    check_result(name, not conflicts, [conflict["rows"] for conflict in conflicts])
exit_with_status()
