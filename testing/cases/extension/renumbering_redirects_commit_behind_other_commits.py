"""Input: two offline COMMITs of the extension edit a job and insert the job 'mine'. Another device
inserts 'theirs' with the same rowid. The application reopens the replica online, and goes offline.
Its reads show only 'theirs'. It commits an unrelated row, and then deletes or updates 'theirs'.
Online again, it resolves the listed insert with `mine`.
Expected: (C34, P9.1, K256) the last COMMIT changes 'theirs', or stays in the outbox.
Fault: it is renumbered, and deletes or updates the job 'mine'. No conflict lists this.
"""

import contextlib

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function, recover_commits

OFFLINE_SQL = "PRAGMA integrity_check; SELECT lazypage_set_offline(1)"
QUERY = "SELECT title, status FROM job WHERE id > 102 ORDER BY title"
cluster = Cluster()


def check_later_write(name: str, sql: str, has_earlier_commit: bool) -> None:
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    with contextlib.closing(connect_extension(volume, directory)) as connection:
        connection.executescript(OFFLINE_SQL)
        if has_earlier_commit:
            connection.execute("UPDATE job SET status = 'done' WHERE id = 101")
        connection.execute("INSERT INTO job(title) VALUES ('mine')")
    cluster.open_replica(volume).execute("INSERT INTO job(title) VALUES ('theirs')")
    connection = connect_extension(volume, directory)
    connection.executescript(OFFLINE_SQL)
    connection.execute("INSERT INTO note(body) VALUES ('unrelated')")
    assert connection.execute(QUERY).fetchall() == [("theirs", None)]
    capture_error(connection.execute, f"{sql} WHERE title = 'theirs'")
    error = None
    for conflict in recover_commits(connection)[:1]:
        token = conflict["token"]
        _, error = capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", token)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, QUERY)
    actual = f"committed {rows}, error {error!r}, {len(conflicts)} conflicts"
    check_result(name, ("mine", None) in rows or error, actual)


for later_sql in ("DELETE FROM job", "UPDATE job SET status = 'done'"):
    check_later_write(f"control: no earlier COMMIT, {later_sql}", later_sql, False)
    check_later_write(f"earlier COMMIT, {later_sql}", later_sql, True)
exit_with_status()
