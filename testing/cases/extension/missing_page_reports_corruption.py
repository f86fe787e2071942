"""Input: offline, with no queued write, the extension checks a sound volume, partly resident.
Expected: (C32, B5, K407) each check fails with one of ERROR_NAMES, or gives "ok".
Fault: it succeeds, and its rows report corruption.
"""

from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)

ERROR_NAMES = ("SQLITE_IOERR_READ", "SQLITE_INTERRUPT")
cluster = Cluster()
volume = cluster.create_volume(build_visits(300))
for name, is_resident in (("control: resident", True), ("partly resident", False)):
    for sql in ("PRAGMA integrity_check", "PRAGMA quick_check", "SELECT * FROM pragma_quick_check"):
        connection = connect_extension(volume, cluster.create_path())
        connection.execute(
            "PRAGMA quick_check" if is_resident else "SELECT * FROM visit"
        ).fetchall()
        connection.execute("SELECT lazypage_set_offline(1)").fetchall()
        cursor, error = capture_error(connection.execute, sql)
        rows, error = (None, error) if error else capture_error(cursor.fetchall)
        check_result(
            f"{name}: {sql}",
            rows == [("ok",)]
            or (error and not is_resident and error.sqlite_errorname in ERROR_NAMES),
            error or rows,
        )
        connection.close()
exit_with_status()
