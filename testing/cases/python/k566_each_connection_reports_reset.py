"""Input: three connections with `auto_sync` share a replica, and have read a row. The volume is then replaced by an
earlier export, without that row.
Expected (P12): each connection raises `ResetError` once, and then reads the new volume. A new connection raises nothing.
Fault: only the first connection gets the error. The others return to older rows silently.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster("--shards", 1)
volume, root = cluster.create_volume("CREATE TABLE job(name)"), cluster.create_path()
cluster.client.export_file(volume, path := cluster.create_path())


def open_connection() -> lazypage.Connection:
    return lazypage.connect(volume, replica_root=root, isolation_level=None, auto_sync=True)


def count_jobs(connection: lazypage.Connection) -> int | str:
    rows, error = capture_error(lambda: connection.execute("SELECT count(*) FROM job").fetchall())
    return type(error).__name__ if error else rows[0][0]


connections = [open_connection() for _ in range(3)]
connections[0].execute("INSERT INTO job VALUES ('acknowledged')")
assert [count_jobs(connection) for connection in connections] == [1, 1, 1]
cluster.client.delete_volume(volume)
cluster.client.import_file(path, volume)
for index, connection in enumerate(connections):
    results = [count_jobs(connection) for _ in range(3)]
    check_result(f"connection {index}", results == ["ResetError", 0, 0], results)
result = count_jobs(open_connection())
check_result("control: a new connection", result == 0, result)
exit_with_status()
