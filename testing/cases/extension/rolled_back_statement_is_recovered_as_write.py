"""Input: within an offline transaction of the extension, a DELETE of job 101 fails for its foreign
key, or a write of it is rolled back to a savepoint. The transaction commits an UPDATE of job 102.
Another device updates or deletes job 101. The application resolves every conflict.
Expected: (C33, W20) a statement that was rolled back has no effect. Both devices' changes commit,
as they do at bb9feb3.
cc8123e: the update hook's event survives the rollback, so the COMMIT deletes and inserts job 101.
"mine" reverts the other device's UPDATE, or restores its deleted row. "theirs" succeeds, and drops
the UPDATE of job 102.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

NOTE_SQL = "INSERT INTO note VALUES (1, 101, 'leak')"
DELETE_SQL = "DELETE FROM job WHERE id = 101"
CANCEL_SQL = "UPDATE job SET status = 'cancelled' WHERE id = 101"
ROLLED_BACK_DELETE = ["SAVEPOINT attempt", DELETE_SQL, "ROLLBACK TO attempt"]
cluster = Cluster()
for name, setup_sql, statements, concurrent_sql, resolution in (
    ("control: no DELETE", NOTE_SQL, [], CANCEL_SQL, "mine"),
    ("failed DELETE, mine", NOTE_SQL, [DELETE_SQL], CANCEL_SQL, "mine"),
    ("failed DELETE, theirs", NOTE_SQL, [DELETE_SQL], CANCEL_SQL, "theirs"),
    ("ROLLBACK TO, concurrent UPDATE", "", ROLLED_BACK_DELETE, CANCEL_SQL, "mine"),
    ("ROLLBACK TO, concurrent DELETE", "", ROLLED_BACK_DELETE, DELETE_SQL, "mine"),
):
    volume = cluster.create_volume(JOBS_SQL + setup_sql)
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    for sql in statements:
        capture_error(connection.execute, sql)
    connection.execute("UPDATE job SET status = 'done' WHERE id = 102")
    connection.execute("COMMIT")
    with cluster.open_replica(volume) as office:
        office.execute(concurrent_sql)
    for conflict in recover_commits(connection):
        arguments = (conflict["token"], resolution)
        capture_error(call_function, connection, "lazypage_resolve(?, ?)", *arguments)
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT id, status FROM job")
    expected_rows = [(101, "cancelled")] * (concurrent_sql == CANCEL_SQL) + [(102, "done")]
    write_count = len(call_function(connection, "lazypage_outbox()"))
    check_result(name, rows == expected_rows, f"committed {rows}, {write_count} in the outbox")
exit_with_status()
