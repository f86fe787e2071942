"""Input: an offline COMMIT of the extension reads a value, by one of several kinds of statement.
Another device changes that value. The application resolves only conflicts without rows.
Expected: (P8.1, K12, K70, docs/reference/sqlite-extension.md) a conflict lists the read.
Fault: no row is listed, and the write commits on the stale read.
"""

import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE invoice(id INTEGER PRIMARY KEY, rate CHECK (rate > 0), total);
    INSERT INTO invoice VALUES (1, 10, 0), (2, 10, 0), (3, 10, 0), (4, 10, 0);
    CREATE TABLE work(hours);"""
CONCURRENT_SQL = "UPDATE invoice SET rate = 20 WHERE id = 4"
INSERT_SQL = "INSERT INTO work VALUES (3)"
TRIGGER_SQL = "CREATE TRIGGER bill AFTER INSERT ON work BEGIN UPDATE invoice SET {}; END"
INDEX_SQL = "CREATE UNIQUE INDEX low_rate ON invoice(total) WHERE id > 3 AND rate < 15"
UPSERT_SQL = """INSERT INTO invoice(id) VALUES (4)
    ON CONFLICT DO UPDATE SET total = 1 WHERE rate > 15"""
# By name: the additional schema, and the statement that precedes INSERT_SQL.
READS = {
    "control: UPDATE": ("", "UPDATE invoice SET total = 3 * rate WHERE id = 4"),
    "control: WHERE": ("", "UPDATE invoice SET total = 1 WHERE id = 4 AND rate > 15"),
    "control: SELECT": ("", "SELECT rate FROM invoice"),
    "trigger value": (TRIGGER_SQL.format("total = new.hours * rate WHERE id = 4"), ""),
    "trigger WHERE, true": (TRIGGER_SQL.format("total = 1 WHERE id = 4 AND rate < 15"), ""),
    "trigger WHERE, false": (TRIGGER_SQL.format("total = 1 WHERE id = 4 AND rate > 15"), ""),
    "trigger assigns current value": (TRIGGER_SQL.format("total = 1, rate = 10 WHERE id = 4"), ""),
    "upsert WHERE, false": ("", UPSERT_SQL),
    "OR IGNORE, partial index": (INDEX_SQL, "INSERT OR IGNORE INTO invoice VALUES (5, 10, 0)"),
    "failed CHECK": ("", "UPDATE invoice SET rate = rate - 15 WHERE id = 4"),
}
cluster = Cluster()


def check_conflict(name: str, volume: str, connection: sqlite3.Connection, sql: str) -> None:
    connection.commit()
    cluster.open_replica(volume).execute(sql)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM work")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")


def check_read(name: str, schema_sql: str, sql: str, concurrent_sql: str = CONCURRENT_SQL) -> None:
    volume = cluster.create_volume(SETUP_SQL + schema_sql)
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    capture_error(lambda: connection.execute(sql).fetchall())
    connection.execute(INSERT_SQL)
    check_conflict(name, volume, connection, concurrent_sql)


def check_cursor(name: str, begins_first: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.isolation_level = "DEFERRED"
    if begins_first:
        connection.execute("BEGIN")
    for row in connection.execute("SELECT rate FROM invoice"):
        connection.execute("INSERT INTO work VALUES (?)", row)
    check_conflict(name, volume, connection, CONCURRENT_SQL)


for read_name, arguments in READS.items():
    check_read(read_name, *arguments)
for read_name, table in (("control: other prefix", "lock"), ("FTS table prefix", "note_lock")):
    tables_sql = f"CREATE VIRTUAL TABLE note USING fts5(body); CREATE TABLE {table}(owner)"
    check_read(read_name, tables_sql, f"SELECT * FROM {table}", f"INSERT INTO {table} VALUES (1)")
check_cursor("control: cursor opened after BEGIN", True)
check_cursor("cursor opened before BEGIN, and read after it", False)
exit_with_status()
