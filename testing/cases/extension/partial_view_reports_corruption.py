"""Input: offline, the extension queues a `lazypage_submit` on a resident volume with `auto_vacuum`,
and runs `PRAGMA integrity_check`, `quick_check` and `auto_vacuum`.
Expected: (L6, B5, K376) each check gives the right result or fails, and succeeds after a sync.
Fault: the checks report corruption, and `auto_vacuum` is 0.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension

MESSAGE = "the statement examines pages, and queued writes lack some"
QUERIES = ["PRAGMA integrity_check", "PRAGMA quick_check(5)", "SELECT * FROM pragma_quick_check"]


def check_pragmas(name: str, may_fail: bool) -> None:
    for sql, expected in {
        **dict.fromkeys(QUERIES, "ok"),
        "PRAGMA auto_vacuum": auto_vacuum,
    }.items():
        cursor, error = capture_error(connection.execute, f"{sql} -- {name}")
        actual = error or cursor.fetchall()
        if error and error.sqlite_errorname.startswith("SQLITE_IOERR"):
            actual = connection.execute("SELECT lazypage_last_error()").fetchone()[0]
        is_expected = may_fail and MESSAGE in str(actual) if error else actual == [(expected,)]
        check_result(f"{prefix}{name}: {sql}", is_expected, actual)


cluster = Cluster()
for prefix, auto_vacuum in (("control: ", 0), ("", 1)):
    volume = cluster.create_volume(f"PRAGMA auto_vacuum = {auto_vacuum}; {JOBS_SQL}")
    connection = open_offline_extension(cluster, volume)
    call_function(connection, "lazypage_submit(?)", "UPDATE job SET status = 'done'")
    check_pragmas("no transaction", auto_vacuum == 1)
    connection.executescript("BEGIN; SELECT * FROM job")
    check_pragmas("open transaction", auto_vacuum == 1)
    connection.set_trace_callback(len)
    check_pragmas("own trace", auto_vacuum == 1)
    connection.executescript("SELECT lazypage_set_offline(0); SELECT lazypage_sync()")
    check_pragmas("after a sync", False)
replica = cluster.open_resident_replica(volume)
replica.set_offline(True)
replica.execute("UPDATE job SET status = 'open'")
result, error = capture_error(replica.query, "PRAGMA auto_vacuum")
check_result(
    "auto_vacuum in the client",
    MESSAGE in str(error) if error else result.rows == [(1,)],
    error or result.rows,
)
exit_with_status()
