"""Input: an offline COMMIT updates an ordinary table. Its connection has an authorizer that denies
functions and has attached the volume; or it has its own trace, and has earlier read another table
whose generated column calls a function of the application.
Expected: (C31, C35) the COMMIT is queued, as its rows need no function.
Fault: it fails with SQLITE_IOERR.
"""

import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function

OFFLINE_SQL = "PRAGMA integrity_check; SELECT lazypage_set_offline(1)"
cluster = Cluster()


def check_commit(name: str, connection: sqlite3.Connection) -> None:
    _, error = capture_error(connection.executescript, "BEGIN; UPDATE job SET status = 'a'; COMMIT")
    details = error and call_function(sqlite3.connect(":memory:"), "lazypage_last_error()")
    check_result(name, error is None, details)


for name, has_authorizer in (("control: no authorizer", False), ("authorizer", True)):
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    owner = connect_extension(volume, directory)
    owner.executescript(OFFLINE_SQL)
    connection = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
    connection.execute("ATTACH ? AS volume", (f"file:{volume}?vfs=lazypage&replica={directory}",))
    if has_authorizer:
        connection.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_FUNCTION))
    check_commit(name, connection)

for name, has_trace in (("control: no trace", False), ("own trace", True)):
    volume = cluster.create_volume(JOBS_SQL)
    for sql in ("CREATE TABLE site(name, search_key AS (normalize(name)))", OFFLINE_SQL):
        connection = connect_extension(volume, cluster.create_path())
        connection.create_function("normalize", 1, str.lower, deterministic=True)
        connection.executescript(sql)
    if has_trace:
        connection.set_trace_callback(len)
    check_commit(name, connection)
exit_with_status()
