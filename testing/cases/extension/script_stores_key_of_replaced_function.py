"""Input: an application replaces `lower` by a version that folds all letters, and has a UNIQUE index on `lower(name)`.
A synced device inserts a name through a script function of the extension. In the control, it uses plain SQL.
Expected (K229, K510, K826): the write is refused, or the index has its row under the application's key.
Fault: the extension checks a script only for replaced collations. So the script stores the key of the built-in function,
a lookup misses the row, and `integrity_check` fails.
"""

import contextlib

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

INSERT_SQL = "INSERT INTO customer(name) VALUES ('ÖBERG')"

cluster = Cluster("--shards", 1)
for function in (None, "submit", "queue", "run_transaction"):
    volume = cluster.create_volume("CREATE TABLE customer(id INTEGER PRIMARY KEY, name)")
    with contextlib.closing(connect_extension(volume, cluster.create_path())) as connection:
        connection.create_function("lower", 1, str.lower, deterministic=True)
        connection.execute("CREATE UNIQUE INDEX customer_by_name ON customer(lower(name))")
        if function:
            capture_error(connection.execute, f"SELECT lazypage_{function}(?)", (INSERT_SQL,))
        else:
            connection.execute(INSERT_SQL)
        connection.execute("SELECT lazypage_sync()")
        scanned_rows, indexed_rows = (
            connection.execute(f"SELECT name FROM {source} WHERE lower(name) = 'öberg'").fetchall()
            for source in ("customer NOT INDEXED", "customer")
        )
        integrity = connection.execute("PRAGMA integrity_check").fetchall()
    is_correct = scanned_rows == indexed_rows and integrity == [("ok",)]
    actual = (scanned_rows, indexed_rows, integrity)
    check_result(function or "control: plain SQL", is_correct, actual)
exit_with_status()
