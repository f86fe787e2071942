"""Input: a DB-API connection with `autocommit = False` reads a stock of 10. Another connection of the process takes 5.
The first one runs the same query again, as a validation function would, stores 10 - 1 and commits. No code calls sync.
Expected (P8): the write is refused, as without the repeated query and as after an explicit BEGIN (controls). In
`sqlite3`, `autocommit = False` keeps a transaction open from the first read, which refuses it too (control).
Fault: the second result replaces the first in the transaction's reads, so the commit stores 9.
"""

import sqlite3

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, stock); INSERT INTO part VALUES (1, 10)"
STOCK_QUERY = "SELECT stock FROM part WHERE id = 1"


def check_update(name, connection, other_connection, repeats_query):
    [(stock,)] = connection.execute(STOCK_QUERY).fetchall()
    other_connection.execute("UPDATE part SET stock = stock - 5")
    other_connection.commit()
    if repeats_query:
        connection.execute(STOCK_QUERY).fetchall()

    def store_stock():
        connection.execute("UPDATE part SET stock = ?", (stock - 1,))
        connection.commit()

    _, error = capture_error(store_stock)
    [(final_stock,)] = other_connection.execute(STOCK_QUERY).fetchall()
    check_result(name, error and final_stock == 5, f"error {error!r:.60}, stock {final_stock}")


cluster = Cluster()
path = cluster.create_path()
plain_connection = sqlite3.connect(path, timeout=0)
plain_connection.executescript(f"PRAGMA journal_mode = WAL; {SETUP_SQL}")
if hasattr(plain_connection, "autocommit"):
    plain_connection.autocommit = False
else:
    plain_connection.execute(
        "BEGIN"
    )  # The statement that `autocommit = False` runs from Python 3.12 on.
check_update("control: sqlite3", plain_connection, sqlite3.connect(path), True)

for name, begins_explicitly, repeats_query in [
    ("control: one query", False, False),
    ("control: explicit BEGIN", True, True),
    ("autocommit = False", False, True),
]:
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    connection = lazypage.connect(volume, directory)
    if begins_explicitly:
        connection.execute("BEGIN")
    else:
        connection.autocommit = False
    check_update(name, connection, lazypage.connect(volume, directory), repeats_query)
exit_with_status()
