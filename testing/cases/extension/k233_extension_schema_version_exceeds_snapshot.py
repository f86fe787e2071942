"""Input: an offline extension connection queues a CREATE TABLE with `lazypage_submit`, reads, and
discards the write. It then reads `PRAGMA schema_version`.
Expected: (P3.1, K233) the version that plain SQLite reads in the snapshot.
Fault: the version includes the offset that the VFS adds to make SQLite reload its schema.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension

QUERY = "PRAGMA schema_version"
cluster = Cluster()
for name, sql in (
    ("control: discarded UPDATE", "UPDATE job SET status = 'done'"),
    ("discarded CREATE TABLE", "CREATE TABLE draft(body)"),
):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    write = call_function(connection, "lazypage_submit(?)", sql)
    connection.execute("SELECT * FROM job").fetchall()
    connection.execute("SELECT lazypage_discard(?)", (write["transaction_id"],)).fetchall()
    rows = connection.execute(QUERY).fetchall()
    expected_rows = cluster.read_exported_rows(volume, QUERY)
    check_result(name, rows == expected_rows, f"read {rows}, expected {expected_rows}")
exit_with_status()
