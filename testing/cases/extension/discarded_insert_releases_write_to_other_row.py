"""Input: offline, the extension inserts a job. A later `lazypage_submit` adds a note to that job or
updates it, and names it by `last_insert_rowid()` or `max(id)`. Another device inserts a job with
the same rowid. The application keeps theirs, or discards the insert and retries the later write.
Expected: (W14, W23, P9.1) a write that names a row of a discarded `strict` insert is never applied,
as with a literal rowid. The other device's job stays unchanged.
3c1cac0: only literals and parameters void a write. It commits on the other device's job. An offline
`strict` write of the DB-API has the same fault.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

INSERT_SQL = "INSERT INTO job(title, status) VALUES (?, 'open')"
NOTE_SQL = "INSERT INTO note(job_id, body) VALUES ({}, 'leaks')"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = {}"
QUERY = "SELECT status, body FROM job LEFT JOIN note ON job_id = job.id WHERE title = 'theirs'"

cluster = Cluster()


def check_other_job(name: str, sql: str, keeps_theirs: bool) -> None:
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    assert connection.execute(INSERT_SQL, ("mine",)).lastrowid == 103
    call_function(connection, "lazypage_submit(?)", sql)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(INSERT_SQL, ("theirs",))
    (conflict,) = recover_commits(connection)
    if keeps_theirs:
        call_function(connection, "lazypage_resolve(?, 'theirs')", conflict["token"])
    else:
        call_function(connection, "lazypage_discard(?)", conflict["transaction_id"])
        for write in call_function(connection, "lazypage_sync()")["conflicts"]:
            capture_error(call_function, connection, "lazypage_retry(?)", write["transaction_id"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(name, rows == [("open", None)], f"the other device's job has {rows}")


for prefix, rowid in (
    ("control: ", "103"),
    ("", "last_insert_rowid()"),
    ("", "(SELECT max(id) FROM job)"),
):
    check_other_job(f"{prefix}a note for {rowid}, theirs", NOTE_SQL.format(rowid), True)
    check_other_job(f"{prefix}an UPDATE of {rowid}, discard", UPDATE_SQL.format(rowid), False)
exit_with_status()
