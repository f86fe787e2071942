"""Input: an offline COMMIT of the extension updates two jobs, and a trigger adds a note for job
102. Another device cancels job 101. The application keeps `theirs`.
Expected: (W20, K219) job 101 stays cancelled, and the change of job 102 commits.
Fault: the resolution is refused, although no side effect belongs to job 101.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

TRIGGER_SQL = """CREATE TRIGGER log_update AFTER UPDATE ON job WHEN new.id = 102
    BEGIN INSERT INTO note(job_id, body) VALUES (new.id, new.status); END"""
cluster = Cluster()
for name, trigger_sql in (("control: no trigger", ""), ("trigger", TRIGGER_SQL)):
    volume = cluster.create_volume(JOBS_SQL + trigger_sql)
    connection = open_offline_extension(cluster, volume)
    connection.execute("UPDATE job SET status = 'done'")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    errors = [
        capture_error(call_function, connection, "lazypage_resolve(?, 'theirs')", entry["token"])[1]
        for entry in recover_commits(connection)
    ]
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job ORDER BY id")
    check_result(name, rows == [("cancelled",), ("done",)], f"committed {rows}, errors {errors}")
exit_with_status()
