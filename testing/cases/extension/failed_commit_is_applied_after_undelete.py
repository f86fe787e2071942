"""Input: an operator deletes a volume by mistake while an extension connection is open. An INSERT
fails. After `volume undelete`, the application syncs and runs the INSERT again, since
docs/reference/sqlite-extension.md says that only an `Unavailable` error leaves the write queued.
Expected: the row is inserted once (C31, B2, O23). Either the failed COMMIT has no effect, or the
manual's rule for SQLITE_IOERR_FSYNC covers it.
bb9feb3: the COMMIT fails with `VolumeNotFound`, stays in the outbox, and commits after the undelete.
The row is inserted twice. It is the mistake of K76, for an error that does not concern the token.
"""

from pathlib import Path

from support import (
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    run_lazypage,
)
from support.connectors import call_function

INSERT_SQL = "INSERT INTO note VALUES ('charged 80')"
MANUAL_LINES = Path("docs/reference/sqlite-extension.md").read_text().splitlines()
QUEUED_RULE = next(line for line in MANUAL_LINES if line.startswith("| `SQLITE_IOERR_FSYNC`"))

cluster = Cluster("--shards=1")
for name, is_deleted in (("control: INSERT after the undelete", False), ("INSERT before it", True)):
    volume = cluster.create_volume("CREATE TABLE note(body)")
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("PRAGMA integrity_check").fetchall()
    run_lazypage("volume", "delete", volume, check=True)
    is_reported_as_queued, details = False, {}
    if is_deleted:
        _, error = capture_error(connection.execute, INSERT_SQL)
        details = call_function(connection, "lazypage_last_error()")
        is_reported_as_queued = (
            error.sqlite_errorname == "SQLITE_IOERR_FSYNC"
            and "transaction_id" in details
            and (f"`{details['error']}`" in QUEUED_RULE or "`Unavailable`" not in QUEUED_RULE)
        )
    run_lazypage("volume", "undelete", volume, check=True)
    call_function(connection, "lazypage_sync()")
    if not is_reported_as_queued:
        connection.execute(INSERT_SQL)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(f"{name}: one row is inserted", len(rows) == 1, f"{rows}, error {details}")
exit_with_status()
