"""Input: one transaction moves rows from a source database into an attached volume, which another
device has just written. The source is a plain file in WAL mode, or a second volume with
`synchronous = OFF` or `journal_mode = MEMORY`, or a second volume attached to `:memory:`.
Expected: (C32, B2, L8) "one transaction cannot write both", and a stale COMMIT is rolled back. After
the error, the source still has its rows.
bb9feb3: COMMIT fails with SQLITE_BUSY_SNAPSHOT, but the DELETE in the source is committed. The rows
are in neither database. The guard works only where SQLite would create a super-journal.
"""

import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL

SOURCE_SQL = "CREATE TABLE draft(title); INSERT INTO draft VALUES ('boiler')"
MOVE_SQL = "BEGIN; INSERT INTO job(title) SELECT title FROM draft; DELETE FROM draft; COMMIT"
SOURCE_QUERY = "SELECT title FROM draft"

cluster = Cluster()


def attach_volume(connection, volume, schema):
    uri = f"file:{volume}?vfs=lazypage&replica={cluster.create_path()}"
    capture_error(connection.execute, f"ATTACH '{uri}' AS {schema}")


def check_move(name, connection, read_source_rows):
    volume = cluster.create_volume(JOBS_SQL)
    attach_volume(connection, volume, "destination")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO note(body) VALUES ('unrelated')")
    _, error = capture_error(connection.executescript, MOVE_SQL)
    connection.close()
    source_rows = read_source_rows()
    moved_rows = cluster.read_committed_rows(volume, "SELECT title FROM job WHERE title = 'boiler'")
    actual = f"{error and error.sqlite_errorname}, source {source_rows}, destination {moved_rows}"
    check_result(name, source_rows + moved_rows == [("boiler",)], actual)


for name, pragma in [
    ("control: two volumes, default pragmas", ""),
    ("two volumes, synchronous = OFF", "PRAGMA synchronous = OFF"),
    ("two volumes, journal_mode = MEMORY", "PRAGMA journal_mode = MEMORY"),
    ("two volumes attached to :memory:", None),
]:
    source = cluster.create_volume(SOURCE_SQL)
    if pragma is None:
        connection = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
        attach_volume(connection, source, "source")
    else:
        connection = connect_extension(source, cluster.create_path())
        capture_error(connection.execute, pragma)
    check_move(name, connection, lambda it=source: cluster.read_committed_rows(it, SOURCE_QUERY))

path = cluster.create_path()
connection = sqlite3.connect(f"file:{path}", uri=True, isolation_level=None)
connection.executescript(f"PRAGMA journal_mode = WAL; {SOURCE_SQL}")
check_move(
    "a plain file in WAL mode",
    connection,
    lambda: sqlite3.connect(path).execute(SOURCE_QUERY).fetchall(),
)
exit_with_status()
