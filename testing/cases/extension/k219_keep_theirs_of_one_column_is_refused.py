"""Input: an offline COMMIT of the extension sets a job's title and status, and a trigger adds a
note with both. Another device cancels the job. The application keeps `theirs`.
Expected: (W20, K219) the job stays cancelled, and the title commits.
Fault: the resolution is refused.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

TRIGGER_SQL = """CREATE TRIGGER log_update AFTER UPDATE OF title ON job
    BEGIN INSERT INTO note(job_id, body) VALUES (new.id, new.title || new.status); END"""
cluster = Cluster()
for name, trigger_sql in (("control: no trigger", ""), ("trigger", TRIGGER_SQL)):
    volume = cluster.create_volume(JOBS_SQL + trigger_sql)
    connection = open_offline_extension(cluster, volume)
    connection.execute("UPDATE job SET title = 'valve', status = 'done' WHERE id = 101")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    (conflict,) = recover_commits(connection)
    token = conflict["token"]
    _, error = capture_error(call_function, connection, "lazypage_resolve(?, 'theirs')", token)
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT title, status FROM job WHERE id = 101")
    check_result(name, rows == [("valve", "cancelled")], f"committed {rows}, error {error}")
exit_with_status()
