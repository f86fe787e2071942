"""Input: an application calls `connect(user_version=1)`. The volume has been migrated, and requires version 2.
The application writes through `connection.replica`, as python.md suggests for offline edits. The controls
write through the connection, and through `Client.open_replica(user_version=1)`.
Expected (W13): each write gets `SchemaOutdated`.
Fault: `connection.replica` states no version, so its writes take the database's own and commit.
"""

from collections.abc import Callable

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, run_lazypage

SETUP_SQL = "CREATE TABLE part(price); INSERT INTO part VALUES (1200); PRAGMA user_version = 2"
WRITE_SQL = "UPDATE part SET price = 13"

cluster = Cluster()


def check_write(name: str, run_write: Callable[[lazypage.Connection, str], object]) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    run_lazypage("volume", "require-user-version", volume, 2, check=True)
    connection = lazypage.connect(
        volume, cluster.create_path(), user_version=1, isolation_level=None
    )
    _, error = capture_error(run_write, connection, volume)
    rows = cluster.read_committed_rows(volume, "SELECT price FROM part")
    check_result(name, rows == [(1200,)], f"error {error!r:.80}, rows {rows}")


check_write("control: the connection", lambda connection, _: connection.execute(WRITE_SQL))
check_write(
    "control: open_replica",
    lambda _, volume: cluster.open_replica(volume, user_version=1).execute(WRITE_SQL),
)
check_write("replica.execute", lambda connection, _: connection.replica.execute(WRITE_SQL))
check_write(
    "replica.queue_script",
    lambda connection, _: (connection.replica.queue_script(WRITE_SQL), connection.sync()),
)
exit_with_status()
