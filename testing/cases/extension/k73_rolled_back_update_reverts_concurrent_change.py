"""Input: an offline COMMIT of the extension updates job 102, after an UPDATE of job 101 was rolled
back to a savepoint. Another device cancels job 101. The application keeps `mine`.
Expected: (C33, K70, K73) both devices' changes commit.
Fault: the rolled-back UPDATE counts as an assignment, so the cancellation is reverted.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

ROLLBACK_SQL = "SAVEPOINT edit; UPDATE job SET status = 'held' WHERE id = 101; ROLLBACK TO edit;"
cluster = Cluster()
for name, sql in (("control: no savepoint", ""), ("rolled-back UPDATE", ROLLBACK_SQL)):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"BEGIN; {sql} UPDATE job SET status = 'done' WHERE id = 102; COMMIT")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    for conflict in recover_commits(connection):
        call_function(connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job ORDER BY id")
    check_result(name, rows == [("cancelled",), ("done",)], rows)
exit_with_status()
