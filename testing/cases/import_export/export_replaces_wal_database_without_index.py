"""Input: `export` names a WAL database that another program has open, with an empty log. That
program uses `locking_mode = EXCLUSIVE`, or (control) NORMAL. It then commits a row and closes the
file.
Expected: the export is refused, or the file is a valid database afterwards (O22, F7; K216).
6876c5a and bb9feb3: an exclusive connection has no `-shm` file, and its lock on the database is not
tested. The export exits 0, and the file is malformed after the commit.
"""

import contextlib
import sqlite3

from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    exit_with_status,
    run_lazypage,
)

cluster = Cluster("--shards=1")
volume = cluster.create_volume(build_visits(500))
for name, locking_mode in (("control: normal", "NORMAL"), ("exclusive", "EXCLUSIVE")):
    with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE note(text)")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript(f"PRAGMA locking_mode = {locking_mode}; SELECT * FROM note")
        result = run_lazypage("export", volume, path)
        capture_error(connection.execute, "INSERT INTO note VALUES ('later')")
    with contextlib.closing(sqlite3.connect(path)) as connection:
        cursor, error = capture_error(connection.execute, "PRAGMA integrity_check(1)")
        actual = error or cursor.fetchall()
    check_result(f"{name} locking", actual == [("ok",)], f"exit {result.returncode}; {actual}")
exit_with_status()
