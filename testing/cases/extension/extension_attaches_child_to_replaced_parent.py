"""Input: with foreign keys on, an offline COMMIT of the extension inserts a note for the last job
('roof'). Another device deletes that job and inserts another ('boiler'), which reuses its rowid.
The application runs the recovery of docs/reference/sqlite-extension.md.
Expected: (C33, W10) a conflict, because the new foreign key value names a reused rowid. The same
INSERT as a `checked` write is refused with "refers to a row that has been replaced". If 'roof' is
unchanged (control), the recovery commits the note.
bb9feb3: the conflict has no rows, the recovery commits, and the note belongs to 'boiler'.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, run_offline_race

NOTE_SQL = "INSERT INTO note(job_id, body) VALUES (102, 'roof is sealed')"
DELETE_SQL = "DELETE FROM job WHERE title = 'roof'"
INSERT_SQL = "INSERT INTO job(title, status) VALUES ('boiler', 'open')"
QUERY = "SELECT title, body FROM note LEFT JOIN job ON job.id = job_id"

cluster = Cluster()
race = cluster.run_race(JOBS_SQL, [NOTE_SQL], QUERY, f"{DELETE_SQL}; {INSERT_SQL}")
check_result("control: a `checked` write", race.refusals and not race.committed_rows, race)
for name, writes in [
    ("control: the parent is only deleted", [DELETE_SQL]),
    ("the parent's rowid is reused", [DELETE_SQL, INSERT_SQL]),
]:
    conflicts, rows = run_offline_race(cluster, NOTE_SQL, writes, QUERY)
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
conflicts, rows = run_offline_race(cluster, NOTE_SQL, [INSERT_SQL], QUERY)
is_committed = not conflicts and rows == [("roof", "roof is sealed")]
check_result("control: the parent is unchanged", is_committed, conflicts or rows)
exit_with_status()
