"""Input: an offline device edits job 2. Another device deletes it, inserts an equal job that reuses
its rowid, and runs VACUUM, whose commit lists no rowids.
Expected: (P8.2, K13) the edit is refused.
Fault: it commits on the new job.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'), (2, 'open');"""
REUSE_SQL = "DELETE FROM job WHERE id = 2; INSERT INTO job(status) VALUES ('open'), ('open');"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = 2"
cluster = Cluster()
for name, sql in (("control: without VACUUM", REUSE_SQL), ("VACUUM", REUSE_SQL + "VACUUM")):
    race = cluster.run_race(SETUP_SQL, [UPDATE_SQL], "SELECT * FROM job", sql)
    check_result(name, race.refusals, race)
exit_with_status()
