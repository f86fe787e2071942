"""Input: an offline COMMIT gives one row the UNIQUE value that another had. Another device changes
a different column.
Expected: (K373) it is queued, and the recovery commits the rows of plain SQLite.
Fault: the COMMIT fails with "UNIQUE constraint failed".
"""

import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """CREATE TABLE stop(id INTEGER PRIMARY KEY, position {}, note TEXT) {};
    INSERT INTO stop VALUES (1, 1, ''), (2, 2, ''), (3, 3, '')"""
MOVE_SQL = "UPDATE stop SET position = {1} WHERE id = {0};"
SHIFT, EXCHANGE = [(2, 4), (3, 2), (1, 3)], [(1, 9), (2, 1), (1, 2)]
CONCURRENT_SQL, QUERY = "UPDATE stop SET note = 'late' WHERE id = 3", "SELECT * FROM stop"

cluster = Cluster()
for name, column_sql, suffix_sql, moves in [
    ("control: no unique key", "INTEGER", "", EXCHANGE),
    ("shift", "INTEGER NOT NULL UNIQUE CHECK (position < 10)", "", SHIFT),
    ("exchange, nullable", "INTEGER UNIQUE CHECK (position < 10)", "", EXCHANGE),
    ("exchange, NOT NULL", "INTEGER NOT NULL UNIQUE", "WITHOUT ROWID", EXCHANGE),
    ("exchange, TEXT", "TEXT NOT NULL UNIQUE ON CONFLICT REPLACE", "STRICT", EXCHANGE),
    ("exchange, expression", "NOT NULL", "; CREATE UNIQUE INDEX key ON stop(-position)", EXCHANGE),
]:
    setup_sql = SETUP_SQL.format(column_sql, suffix_sql)
    sql = f"BEGIN; {''.join(MOVE_SQL.format(*move) for move in moves)} COMMIT"
    model = sqlite3.connect(":memory:")
    model.executescript(f"{setup_sql}; {sql}; {CONCURRENT_SQL}")
    result, error = capture_error(
        run_offline_race, cluster, sql, [CONCURRENT_SQL], QUERY, setup_sql
    )
    check_result(name, result == ([], model.execute(QUERY).fetchall()), error or result)
exit_with_status()
