"""K11.
Input: the extension has read some rows of `part`, but not their unique key's pages. Offline, it submits
an insert with a new key or with the key of such a row, and repeats the read.
Expected: (B9, L3) the read shows the row with a new key. It shows no key twice.
Fault: the host's SQLite checks no assumed key, and shows both rows.
"""

from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)
from support.connectors import call_function

SETUP_SQL = """CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT, owner INT, detail) {options};
    CREATE UNIQUE INDEX part_by_serial ON part {key_sql};
    CREATE INDEX part_by_owner ON part(owner, serial) WHERE owner > 0;
    CREATE TABLE note(body); INSERT INTO note VALUES ('a');
    {series} INSERT INTO part SELECT 2 * n, 's' || n, n / 10, zeroblob(200) FROM series"""
QUERIES = (
    "SELECT serial FROM part WHERE id BETWEEN 3000 AND 3019",
    "SELECT serial FROM part WHERE owner = 150 AND owner > 0",
)

cluster = Cluster("--shards", 1)
for options, key_sql in (
    ("", "(lower(serial))"),
    ("", "(serial) WHERE owner < 200"),
    ("WITHOUT ROWID", "(serial)"),
):
    setup_sql = SETUP_SQL.format(options=options, key_sql=key_sql, series=build_series(3000))
    volume = cluster.create_volume(setup_sql)
    for query in QUERIES:
        for serial in ("new", "s1505"):
            connection = connect_extension(volume, cluster.create_path())
            connection.execute(query).fetchall()
            connection.execute("SELECT * FROM note").fetchall()
            call_function(connection, "lazypage_set_offline(1)")
            insert_sql = f"INSERT INTO part VALUES (3001, '{serial}', 150, NULL)"
            call_function(connection, "lazypage_submit(?)", insert_sql)
            cursor, error = capture_error(connection.execute, f"SELECT count(*) FROM ({query})")
            actual = error or cursor.fetchall()
            is_correct = actual == [(11,)] if serial == "new" else bool(error)
            check_result(f"{options} {key_sql}: {query}: {serial}", is_correct, actual)
            assert connection.execute("SELECT * FROM note").fetchall() == [("a",)]
            connection.close()
exit_with_status()
