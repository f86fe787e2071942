"""Input: a DB-API connection reads a counter, and then increments it several times, each between
SAVEPOINT and RELEASE. Another device changes a row that only one of those transactions read.
Expected: (C18, W6, K200) no write conflicts with the connection's own ones, or with a read of a
transaction that has ended.
"""

import lazypage
from support import MODES, Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """CREATE TABLE counter(value); INSERT INTO counter VALUES (0);
    CREATE TABLE other(value); INSERT INTO other VALUES (0)"""
WRITE_COUNT = 4
cluster = Cluster()


def increment_counter(connection: lazypage.Connection, volume: str) -> None:
    connection.execute("SELECT value FROM counter").fetchall()
    for index in range(WRITE_COUNT):
        connection.execute("SAVEPOINT step")
        if index == 0:
            connection.execute("SELECT value FROM other").fetchall()
        connection.execute("UPDATE counter SET value = value + 1")
        connection.execute("RELEASE step")
        if index == 1:
            cluster.open_replica(volume).execute("UPDATE other SET value = 1")
            connection.sync()


for mode in MODES:
    volume = cluster.create_volume(SETUP_SQL)
    connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
    _, error = capture_error(increment_counter, connection, volume)
    rows = cluster.read_committed_rows(volume, "SELECT value FROM counter")
    check_result(mode, rows == [(WRITE_COUNT,)], f"committed {rows}, error {error!r}")
exit_with_status()
