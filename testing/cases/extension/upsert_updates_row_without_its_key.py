"""An offline upsert of the extension updates a row by a UNIQUE column. Another device gives that value to another row.

Expected: a conflict lists the key, as it does for the equivalent UPDATE (P8.1, P9.1, docs/reference/sqlite-extension.md).
Fault: the conflict has no rows, and the manual's recovery overwrites the row that no longer has the key.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """
    CREATE TABLE stock(id INTEGER PRIMARY KEY, code TEXT UNIQUE, quantity INT);
    INSERT INTO stock VALUES (1, 'A', 5);"""
CONCURRENT_WRITES = [
    "UPDATE stock SET code = 'B' WHERE id = 1",
    "INSERT INTO stock VALUES (2, 'A', 7)",
]
UPSERT_SQL = """INSERT INTO stock(code, quantity) VALUES ('A', 0)
    ON CONFLICT(code) DO UPDATE SET quantity = excluded.quantity"""

cluster = Cluster()
for name, sql in [
    ("control: UPDATE", "UPDATE stock SET quantity = 0 WHERE code = 'A'"),
    ("upsert", UPSERT_SQL),
]:
    conflicts, rows = run_offline_race(
        cluster, sql, CONCURRENT_WRITES, "SELECT * FROM stock", SETUP_SQL
    )
    check_result(name, (1, "B", 5) in rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
