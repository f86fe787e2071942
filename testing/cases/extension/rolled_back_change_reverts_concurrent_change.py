"""Input: an offline transaction of the extension changes a job, and that change is rolled back: by
ROLLBACK TO after a RELEASE that a deferred foreign key failed, or with the failed statement of its
BEFORE trigger. It commits a note. Another device cancels the job. The application keeps `mine`.
Expected: (W20, K70, K73) the job stays cancelled, since the COMMIT has not changed it.
Fault: the rolled-back change counts as an assignment, so `mine` restores the status 'open'.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

SETUP_SQL = f"""{JOBS_SQL}
    CREATE TABLE part(job_id REFERENCES job DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE visit(hours CHECK (hours > 0));
    CREATE TRIGGER start BEFORE INSERT ON visit WHEN new.hours = 0
    BEGIN REPLACE INTO job VALUES (101, 'pump', 'started'); END"""
UPDATE_SQL = ["UPDATE job SET status = 'done' WHERE id = 101", "INSERT INTO part VALUES (9)"]
TRANSACTIONS = {
    "control: no RELEASE": [*UPDATE_SQL, "ROLLBACK TO edit"],
    "failed RELEASE": [*UPDATE_SQL, "RELEASE edit", "ROLLBACK TO edit"],
    "control: trigger does not run": ["INSERT INTO visit VALUES (-1)"],
    "BEFORE trigger of a failed statement": ["INSERT INTO visit VALUES (0)"],
}
cluster = Cluster()
for name, statements in TRANSACTIONS.items():
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("SAVEPOINT edit")
    for sql in statements:
        capture_error(connection.execute, sql)
    connection.execute("INSERT INTO note(body) VALUES ('failed')")
    connection.execute("RELEASE edit")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    for conflict in recover_commits(connection):
        call_function(connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job, note WHERE job.id = 101")
    check_result(name, rows == [("cancelled",)], rows)
exit_with_status()
