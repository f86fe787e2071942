"""Input: an application replaces `lower` by a Unicode version, and an index uses it. Its DB-API connection
in `script` mode syncs, goes offline before its first query, and commits an INSERT. The schema's pages are
not resident.
Expected: (L10) the write fails, since it needs a function of the application. Or the index has its row.
Fault: the write is queued without that check, and the server runs it with the built-in function. A lookup
by the index misses the committed row, and `integrity_check` fails.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE customer(name); CREATE INDEX by_name ON customer(lower(name))"
LOOKUP_SQL = "SELECT name FROM customer WHERE lower(name) = 'émile'"
SCAN_SQL = "SELECT name FROM customer NOT INDEXED WHERE lower(name) = 'émile'"
cluster = Cluster()


def insert_customer(connection):
    with connection:
        connection.execute("INSERT INTO customer VALUES ('Émile')")


for name, is_resident in (("control: the schema is resident", True), ("it is missing", False)):
    connection = lazypage.connect(
        cluster.create_volume(SETUP_SQL), cluster.create_path(), mode="script"
    )
    connection.create_function("lower", 1, str.lower, deterministic=True)
    if is_resident:
        connection.replica.query("SELECT * FROM customer")
    connection.replica.set_offline(True)
    _, error = capture_error(insert_customer, connection)
    connection.replica.set_offline(False)
    connection.sync()
    lookup_rows, scan_rows, check_rows = (
        connection.execute(sql).fetchall()
        for sql in (LOOKUP_SQL, SCAN_SQL, "PRAGMA integrity_check")
    )
    check_result(
        name,
        lookup_rows == scan_rows and check_rows == [("ok",)],
        f"error {error!r}, lookup {lookup_rows}, scan {scan_rows}, {check_rows}",
    )
exit_with_status()
