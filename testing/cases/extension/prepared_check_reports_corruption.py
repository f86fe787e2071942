"""Input: after an offline `lazypage_submit` on a volume with `auto_vacuum`, `integrity_check` fails.
The application runs that prepared statement again in a transaction, under its own trace.
Expected: (L6, K376) it is interrupted.
Fault: it reports corruption.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension

cluster = Cluster()
for name, has_own_trace in (("control: no callback", False), ("own trace", True)):
    volume = cluster.create_volume(f"PRAGMA auto_vacuum = 1; {JOBS_SQL}")
    connection = open_offline_extension(cluster, volume)
    if has_own_trace:
        connection.set_trace_callback(len)
    call_function(connection, "lazypage_submit(?)", "UPDATE job SET status = 'done'")
    capture_error(connection.execute, "PRAGMA integrity_check")
    connection.executescript("BEGIN; SELECT * FROM job")
    cursor, error = capture_error(connection.execute, "PRAGMA integrity_check")
    actual = error or cursor.fetchall()
    check_result(name, str(error) == "interrupted", actual)
    rows = connection.execute("SELECT DISTINCT status FROM job").fetchall()
    check_result(f"{name}: next query", rows == [("done",)], rows)
    connection.commit()
    connection.executescript("SELECT lazypage_set_offline(0); SELECT lazypage_sync()")
    rows = connection.execute("PRAGMA integrity_check").fetchall()
    check_result(f"{name}: after a sync", rows == [("ok",)], rows)
exit_with_status()
