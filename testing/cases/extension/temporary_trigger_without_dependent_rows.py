"""Input: an offline COMMIT of the extension sets a job's title and status. A TEMP trigger copies
the status into the same row, or into a WITHOUT ROWID table. Another device cancels the job.
Expected: (K219) `theirs` commits no copy of the omitted status.
Fault: the copy 'done' commits, although the job never had that status.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

SETUP_SQL = "ALTER TABLE job ADD copy; CREATE TABLE log(body PRIMARY KEY) WITHOUT ROWID"
COPIES_SQL = "SELECT body FROM note UNION SELECT body FROM log UNION SELECT copy FROM job"

cluster = Cluster()
for name, body_sql in [
    ("control: rowid table", "INSERT INTO note(body) VALUES (new.status)"),
    ("same row", "UPDATE job SET copy = new.status WHERE id = new.id"),
    ("WITHOUT ROWID table", "INSERT INTO log VALUES (new.status)"),
]:
    volume = cluster.create_volume(JOBS_SQL + SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute(
        f"CREATE TEMP TRIGGER copy_status AFTER UPDATE OF status ON job BEGIN {body_sql}; END"
    )
    connection.execute("UPDATE job SET title = 'valve', status = 'done' WHERE id = 101")
    connection.execute("DROP TRIGGER copy_status")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    (conflict,) = recover_commits(connection)
    capture_error(call_function, connection, "lazypage_resolve(?, 'theirs')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, COPIES_SQL)
    check_result(name, ("done",) not in rows, rows)
exit_with_status()
