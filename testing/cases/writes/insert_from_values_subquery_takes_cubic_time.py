"""Input: one statement inserts 1,500 rows from a VALUES subquery, with a NOT EXISTS condition on
the target or a trigger on it, so that SQLite buffers the rows.
Expected: it commits within the server's CPU limit, as at 3c1cac0.
Fault: for each inserted row, insert_source.c scans the whole program once for each OP_Yield of the
VALUES coroutine. The cost is cubic in the row count, and the server refuses with `LimitExceeded`.
"""

import time

from support import Cluster, capture_error, check_result, exit_with_status

ROW_COUNT = 1500
TABLE_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, code UNIQUE, name, price);"
TRIGGER_SQL = """CREATE TRIGGER check_price BEFORE INSERT ON part WHEN new.price < 0
    BEGIN SELECT raise(ABORT, 'negative price'); END"""
VALUES_SQL = "VALUES " + ", ".join(f"({index}, 'part', 5)" for index in range(ROW_COUNT))
INSERT_SQL = "INSERT INTO part(code, name, price)"
SUBQUERY_SQL = f"{INSERT_SQL} SELECT * FROM ({VALUES_SQL})"
CONDITION_SQL = "WHERE NOT EXISTS (SELECT 1 FROM part WHERE code = column1)"

cluster = Cluster()


def check_insert(name: str, setup_sql: str, sql: str, mode: str) -> None:
    device = cluster.open_resident_replica(cluster.create_volume(setup_sql))
    start_time = time.monotonic()
    _, error = capture_error(device.execute, sql, mode=mode)
    actual = f"{error!r} after {time.monotonic() - start_time:.2f} s"
    check_result(f"{name}, {mode}", error is None, actual)


check_insert("control: VALUES", TABLE_SQL + TRIGGER_SQL, f"{INSERT_SQL} {VALUES_SQL}", "checked")
check_insert("NOT EXISTS", TABLE_SQL, f"{SUBQUERY_SQL} {CONDITION_SQL}", "checked")
check_insert("a trigger", TABLE_SQL + TRIGGER_SQL, SUBQUERY_SQL, "script")
exit_with_status()
