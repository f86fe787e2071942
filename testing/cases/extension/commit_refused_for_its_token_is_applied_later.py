"""Input: the token of an open extension connection expires, or its device is revoked. An INSERT
fails. As docs/reference/sqlite-extension.md says, the application opens the replica with another token and
runs the INSERT again: only an `Unavailable` error means that the write is still queued.
Expected: (C31, B2, P2.2) the row is inserted once. Either the failed COMMIT has no effect, or it is
reported as queued: SQLITE_IOERR_FSYNC, with a `transaction_id` and a kind that this page lists there.
bb9feb3: the COMMIT fails with SQLITE_READONLY (revoked) or with the kind `TokenExpired`, stays in the
outbox, and commits at the next opening. The row is inserted twice.
"""

import time
from pathlib import Path

from support import (
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    run_lazypage,
)
from support.connectors import JOBS_SQL, call_function

INSERT_SQL = "INSERT INTO note(body) VALUES ('charged 80')"
TOKEN_LIFETIME_S = 8
MANUAL_LINES = Path("docs/reference/sqlite-extension.md").read_text().splitlines()
QUEUED_RULE = next(line for line in MANUAL_LINES if line.startswith("| `SQLITE_IOERR_FSYNC`"))


def is_reported_as_queued(error, details):
    is_listed_kind = f"`{details['error']}`" in QUEUED_RULE or "`Unavailable`" not in QUEUED_RULE
    is_commit_failure = error.sqlite_errorname == "SQLITE_IOERR_FSYNC"
    return is_commit_failure and "transaction_id" in details and is_listed_kind


cluster = Cluster()
for name, device, access, lifetime in [
    ("control: read token", "reader", "read", "1d"),
    ("revoked device", "revoked", "write", "1d"),
    ("expired token", "expired", "write", f"{TOKEN_LIFETIME_S}s"),
]:
    volume = cluster.create_volume(JOBS_SQL)
    config_path, directory = cluster.create_path(), cluster.create_path()
    flags = ("--volume", volume, "--access", access, "--device", device, "--expires", lifetime)
    run_lazypage("token", "create", *flags, "--write-config", config_path, check=True)
    connection = connect_extension(volume, directory, f"&config={config_path}")
    connection.execute("PRAGMA integrity_check").fetchall()
    if device == "revoked":
        run_lazypage("device", "revoke", device, check=True)
    time.sleep(TOKEN_LIFETIME_S + 1 if device == "expired" else 3)
    _, error = capture_error(connection.execute, INSERT_SQL)
    details = call_function(connection, "lazypage_last_error()")
    connection.close()
    connection = connect_extension(volume, directory)
    if not is_reported_as_queued(error, details):
        connection.execute(INSERT_SQL)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, len(rows) == 1, f"{error.sqlite_errorname}, {details['error']}, rows {rows}")
exit_with_status()
