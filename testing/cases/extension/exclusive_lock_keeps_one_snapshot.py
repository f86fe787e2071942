"""Input: with its own trace callback, the application sets `locking_mode = EXCLUSIVE` during a read
of an attached volume. SQLite then keeps its lock. Another connection of the replica migrates the volume.
Expected: (K69) the connection behaves as if its read were still open. Each statement fails, or returns
what it returns beside an open cursor, also on a plain file in WAL mode. No write commits. After
`locking_mode = NORMAL` and one more read, which ends the lock, each statement shows the migration.
"""

import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL

MIGRATION_SQL = """BEGIN; PRAGMA user_version = 7; PRAGMA application_id = 8;
    ALTER TABLE job ADD COLUMN due; CREATE TABLE photo AS SELECT zeroblob(20000) AS content;
    UPDATE job SET status = 'done'; COMMIT"""
QUERIES = [
    "PRAGMA volume.user_version",
    "PRAGMA volume.application_id",
    "PRAGMA volume.page_count",
    "SELECT name FROM volume.sqlite_schema ORDER BY name",
    "SELECT name FROM pragma_table_info('job', 'volume')",
    "SELECT DISTINCT status FROM job",
]
WRITES = ["PRAGMA volume.user_version = 1", "UPDATE job SET status = 'stale'", "DROP TABLE note"]


def attach_database(uri: str) -> sqlite3.Connection:
    connection = sqlite3.connect("file::memory:", timeout=0, uri=True, isolation_level=None)
    connection.set_trace_callback(len)
    connection.execute("ATTACH ? AS volume", (uri,))
    return connection


def query_rows(connection: sqlite3.Connection, sql: str) -> list[tuple[object, ...]] | None:
    """Returns None if `sql` fails."""
    return capture_error(lambda: connection.execute(sql).fetchall())[0]


def run_queries(connection: sqlite3.Connection) -> list[list[tuple[object, ...]] | None]:
    return [query_rows(connection, sql) for sql in QUERIES]


cluster = Cluster()
plain_path = cluster.create_path()
plain_writer = sqlite3.connect(plain_path, isolation_level=None)
plain_writer.executescript(f"PRAGMA journal_mode = WAL; {JOBS_SQL}")
plain_reader = attach_database(f"file:{plain_path}")
open_cursor = plain_reader.execute("SELECT * FROM job")
plain_writer.executescript(MIGRATION_SQL)
locked_results, latest_results = (
    run_queries(plain_reader),
    run_queries(attach_database(f"file:{plain_path}")),
)
are_distinct = all(
    old and new and old != new for old, new in zip(locked_results, latest_results, strict=True)
)
check_result("control: the migration changes each result", are_distinct, latest_results)

# SQLite does not compile a statement again that the host has cached.
for are_statements_cached in (False, True):
    for last_sql in QUERIES + WRITES:
        name = f"cached={are_statements_cached}, {last_sql}"
        volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
        writer = connect_extension(volume, directory)
        uri = f"file:{volume}?vfs=lazypage&replica={directory}"
        reader = attach_database(uri)
        reader.executescript("BEGIN; SELECT * FROM job")
        if are_statements_cached:
            run_queries(reader)
        mode = query_rows(reader, "PRAGMA locking_mode = EXCLUSIVE")
        reader.execute("COMMIT")
        writer.executescript(MIGRATION_SQL)

        results = run_queries(reader)
        is_one_snapshot = all(
            rows in (None, old) for rows, old in zip(results, locked_results, strict=True)
        )
        check_result(f"{name}: one snapshot", mode == [("exclusive",)] and is_one_snapshot, results)
        write_results = [query_rows(reader, sql) for sql in WRITES]
        reader.execute("PRAGMA locking_mode = NORMAL").fetchall()
        last_rows = query_rows(reader, last_sql)
        if last_sql in WRITES:
            write_results.append(last_rows)
        else:
            index = QUERIES.index(last_sql)
            allowed_results = (locked_results[index], latest_results[index])
            check_result(f"{name}: the last locked read", last_rows in allowed_results, last_rows)
        check_result(
            f"{name}: writes fail", set(map(repr, write_results)) == {"None"}, write_results
        )
        query_rows(reader, "SELECT * FROM job")
        results = run_queries(reader)
        check_result(f"{name}: the lock has ended", results == latest_results, results)
exit_with_status()
