"""Input: one offline COMMIT of the extension deletes the last job ('roof') and inserts another
('boiler'), to which SQLite gives the same rowid. Meanwhile another device sets 'roof' to 'done', or
adds a note to it. The application runs the recovery of docs/reference/sqlite-extension.md.
Expected: (C33, W8, P8.1, P9.1) a conflict of the DELETE with the other device's change, as when the
DELETE and the INSERT are two COMMITs. The new job never gets the status or note of the deleted one.
An offline and a concurrent UPDATE of different columns both commit (control; W9).
bb9feb3: the conflict has no rows and the recovery commits. 'boiler' has the status 'done', which no
device assigned to it, or the note of 'roof'.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

DELETE_SQL = "DELETE FROM job WHERE title = 'roof'"
INSERT_SQL = "INSERT INTO job(title, status) VALUES ('boiler', 'open')"
QUERY = "SELECT status, body FROM job LEFT JOIN note ON job_id = job.id WHERE title = 'boiler'"
CONCURRENT_WRITES = {
    "UPDATE": "UPDATE job SET status = 'done' WHERE title = 'roof'",
    "child row": "INSERT INTO note(job_id, body) VALUES (102, 'roof is sealed')",
}

cluster = Cluster()
for name, offline_sql in [
    ("control: two COMMITs", f"{DELETE_SQL}; {INSERT_SQL}"),
    ("one COMMIT", f"BEGIN; {DELETE_SQL}; {INSERT_SQL}; COMMIT"),
]:
    for write_name, sql in CONCURRENT_WRITES.items():
        conflicts, rows = run_offline_race(cluster, offline_sql, [sql], QUERY)
        is_correct = conflicts and rows in ([], [("open", None)])
        actual = f"{len(conflicts)} conflicts, (status, note) of 'boiler' {rows}"
        check_result(f"{name}, concurrent {write_name}", is_correct, actual)

offline_sql = "UPDATE job SET title = 'boiler' WHERE title = 'roof'"
conflicts, rows = run_offline_race(cluster, offline_sql, [CONCURRENT_WRITES["UPDATE"]], QUERY)
is_merged = not conflicts and rows == [("done", None)]
check_result("control: UPDATEs of different columns", is_merged, conflicts or rows)
exit_with_status()
