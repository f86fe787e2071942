"""Input: an offline COMMIT of the extension deletes a job, and another device adds a note to it. The
application forces the refused write.
Expected: (W23, K333) the job and the note are deleted.
Fault: the next sync refuses the write again.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

cluster = Cluster()
for name, expression, field in [
    ("control: mine", "lazypage_resolve(?, 'mine')", "token"),
    ("force", "lazypage_retry(?, 1)", "transaction_id"),
]:
    volume = cluster.create_volume(
        JOBS_SQL.replace("REFERENCES job", "REFERENCES job ON DELETE CASCADE")
    )
    connection = open_offline_extension(cluster, volume)
    connection.execute("DELETE FROM job WHERE id = 102")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO note VALUES (1, 102, 'theirs')")
    (conflict,) = recover_commits(connection)
    call_function(connection, expression, conflict[field])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job UNION ALL SELECT id FROM note")
    check_result(name, rows == [(101,)], f"{rows=}")
exit_with_status()
