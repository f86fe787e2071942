"""Input: a DB-API transaction inserts a job. A later statement of it is a multi-row INSERT whose constraint
error the program catches, or a CREATE VIRTUAL TABLE. After `commit`, the program reads `lastrowid` of the
first cursor. The controls are `sqlite3`, and a transaction without the later statement.
Expected (PY6): `lastrowid` is the id of the inserted job.
Fault: `commit` overwrites it with the connection's last `last_insert_rowid()`, which is the rowid of a
rolled-back row or of a shadow table's row. That can be the id of another job.
"""

import sqlite3
from typing import Any

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE tag(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
    INSERT INTO job VALUES (1, 'pump'), (2, 'roof');
    INSERT INTO tag VALUES (1, 'urgent');"""
SEQUENTIAL_SQL = """
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('job'), ('tag');"""
LATER_STATEMENTS = [
    "INSERT INTO tag(name) VALUES ('outdoor'), ('urgent')",
    "CREATE VIRTUAL TABLE search USING fts5(title)",
]


def check_lastrowid(name: str, connection: Any, later_sql: str) -> None:
    cursor = connection.execute("INSERT INTO job(title) VALUES ('boiler')")
    capture_error(connection.execute, later_sql)
    connection.commit()
    titles = connection.execute(
        "SELECT title FROM job WHERE id = ?", (cursor.lastrowid,)
    ).fetchall()
    check_result(name, titles == [("boiler",)], f"lastrowid {cursor.lastrowid} selects {titles}")


cluster = Cluster()
for sql in LATER_STATEMENTS:
    plain_connection = sqlite3.connect(":memory:")
    plain_connection.executescript(SETUP_SQL)
    check_lastrowid(f"control: sqlite3, {sql}", plain_connection, sql)
for mode, table_sql in [(None, ""), ("checked", ""), ("checked", SEQUENTIAL_SQL)]:
    for prefix, sql in [("control: ", "SELECT 1"), *(("", sql) for sql in LATER_STATEMENTS)]:
        volume = cluster.create_volume(SETUP_SQL + table_sql)
        connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
        check_lastrowid(
            f"{prefix}mode {mode}, sequential {bool(table_sql)}, {sql}", connection, sql
        )
connection = lazypage.connect(
    cluster.create_volume(SETUP_SQL), cluster.create_path(), mode="script"
)
cursor = connection.execute("INSERT INTO job(title) VALUES ('boiler')")
connection.execute(LATER_STATEMENTS[1])
connection.commit()
job_ids = connection.execute("SELECT id FROM job WHERE title = 'boiler'").fetchone()
check_result("mode script: no other rowid", cursor.lastrowid in (None, *job_ids), cursor.lastrowid)
exit_with_status()
