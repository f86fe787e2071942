"""Input: the application replaces `lower` by a Unicode version, and an index uses it. A `checked`
or `script` transaction adds a column or renames the table, and then inserts a row. Or another
device creates the index after the connection's last sync.
Expected (local-sql.md): the write is refused, since the server cannot run that function.
Fault: it commits with the key of the built-in function, and the index is corrupt.
"""

from contextlib import closing
from typing import Literal

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

INDEX_SQL = "CREATE INDEX by_name ON customer(lower(name))"
INSERT_SQL = "INSERT INTO customer(name) VALUES ('Émile')"
cluster = Cluster()


def open_connection(
    volume: str, mode: Literal["strict", "checked", "script"]
) -> lazypage.Connection:
    connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
    connection.create_function("lower", 1, str.lower, deterministic=True)
    return connection


def create_index(volume: str) -> None:
    with closing(open_connection(volume, "strict")) as connection, connection:
        connection.execute(INDEX_SQL)


def commit_script(connection: lazypage.Connection, sql: str) -> None:
    with connection:
        connection.executescript(sql)


def check_write(
    name: str, mode: Literal["strict", "checked", "script"], sql: str, is_index_seen: bool = True
) -> None:
    volume = cluster.create_volume("CREATE TABLE customer(id INTEGER PRIMARY KEY, name)")
    with closing(open_connection(volume, mode)) as writer:
        create_index(volume)
        if is_index_seen:
            writer.sync()
        _, error = capture_error(commit_script, writer, sql)
    with closing(open_connection(volume, "strict")) as reader:
        rows = reader.execute("PRAGMA integrity_check").fetchall()
    check_result(f"{name} ({mode})", rows == [("ok",)], f"{rows}, error: {error}")


ADD_SQL = (
    "ALTER TABLE customer ADD COLUMN city; INSERT INTO customer(name, city) VALUES ('Émile', 1)"
)
RENAME_SQL = "ALTER TABLE customer RENAME TO client; INSERT INTO client(name) VALUES ('Émile')"
check_write("control: an added column", "strict", ADD_SQL)
for mode in ("checked", "script"):
    check_write("control: no schema change", mode, INSERT_SQL)
    check_write("an added column", mode, ADD_SQL)
    check_write("a renamed table", mode, RENAME_SQL)
    check_write("an index of another device", mode, INSERT_SQL, is_index_seen=False)
exit_with_status()
