"""Input: an offline COMMIT of the extension sets a job's title and status, and a TEMP trigger logs
the status. Another device cancels the job. The application resolves that without the trigger.
Expected: (K219) no note has the omitted status.
Fault: the note 'done' commits, although the job never had that status.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

TRIGGER_SQL = """TRIGGER log_status AFTER UPDATE OF status ON job WHEN new.status = 'done'
    BEGIN INSERT INTO note(job_id, body) VALUES (new.id, new.status); END"""

cluster = Cluster()
for name, is_temporary in (("control: stored trigger", False), ("temporary trigger", True)):
    for choice in ("theirs", '{"status": "review"}'):
        volume = cluster.create_volume(JOBS_SQL + ("" if is_temporary else f"CREATE {TRIGGER_SQL}"))
        connection = open_offline_extension(cluster, volume)
        if is_temporary:
            connection.execute(f"CREATE TEMP {TRIGGER_SQL}")
        connection.execute("UPDATE job SET title = 'valve', status = 'done' WHERE id = 101")
        connection.execute("DROP TRIGGER IF EXISTS temp.log_status")
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
        (conflict,) = recover_commits(connection)
        token = conflict["token"]
        _, error = capture_error(call_function, connection, "lazypage_resolve(?, ?)", token, choice)
        call_function(connection, "lazypage_sync()")
        rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
        check_result(f"{name}, {choice}", rows == [], f"{rows=}, {error=}")
exit_with_status()
