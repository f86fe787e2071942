"""Input: an offline COMMIT of the extension inserts the job 'mine'. Another device inserts the job
'theirs' with the same rowid. The application reopens the replica online, which syncs implicitly,
and goes offline again. Its reads now show only 'theirs'. It deletes or updates that job by its
title, or adds a note to it. Online again, it resolves the listed insert with `mine`.
Expected: (C34, P9.1, W20) the later COMMIT changes the row that it changed on the device, or stays
in the outbox.
3c1cac0: it is renumbered with the refused insert, although it ran on a snapshot without that row.
The DELETE destroys the job 'mine', and the UPDATE and the note commit on it. No conflict lists
this.
"""

import contextlib

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function, recover_commits

OFFLINE_SQL = "PRAGMA integrity_check; SELECT lazypage_set_offline(1)"
QUERY = """SELECT title, status, body FROM job LEFT JOIN note ON job_id = job.id
    WHERE job.id > 102 ORDER BY title"""
LATER_WRITES = {
    "DELETE": "DELETE FROM job WHERE title = 'theirs'",
    "UPDATE": "UPDATE job SET status = 'done' WHERE title = 'theirs'",
    "INSERT": "INSERT INTO note(job_id, body) SELECT id, 'leaks' FROM job WHERE title = 'theirs'",
}
OWN_ROW = ("mine", None, None)

cluster = Cluster()


def check_later_write(name: str, sql: str, has_explicit_sync: bool) -> None:
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    with contextlib.closing(connect_extension(volume, directory)) as connection:
        connection.executescript(OFFLINE_SQL)
        connection.execute("INSERT INTO job(title) VALUES ('mine')")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO job(title) VALUES ('theirs')")
    connection = connect_extension(volume, directory)
    if has_explicit_sync:
        call_function(connection, "lazypage_sync()")
    connection.executescript(OFFLINE_SQL)
    assert connection.execute(QUERY).fetchall() == [("theirs", None, None)]
    capture_error(connection.execute, sql)
    error = None
    for conflict in recover_commits(connection)[:1]:
        token = conflict["token"]
        _, error = capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", token)
    refusals = call_function(connection, "lazypage_sync()")["conflicts"]
    rows = cluster.read_committed_rows(volume, QUERY)
    actual = f"committed {rows}, error {error!r}, {len(refusals)} refusals"
    check_result(name, OWN_ROW in rows or error, actual)


for verb, later_sql in LATER_WRITES.items():
    check_later_write(f"control: {verb} after an explicit sync", later_sql, True)
    check_later_write(f"{verb} after an implicit sync", later_sql, False)
exit_with_status()
