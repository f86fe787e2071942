"""Input: an extension connection queues a CREATE TABLE, reads, and discards the write. Another
device creates a different table. The connection syncs and reads `PRAGMA schema_version`.
Expected: (P3.1, K233) the version that plain SQLite reads in the snapshot.
Fault: it is higher, because SQLite would otherwise keep the discarded schema.
"""

from support import Cluster, check_result, exit_with_status
from support_connectors import JOBS_SQL, call_function, open_resident_extension

QUERY, CREATE_SQL = "PRAGMA schema_version", "CREATE TABLE draft(body)"
cluster = Cluster()
for name, is_discarded in (("control: committed", False), ("discarded", True)):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_resident_extension(cluster, volume)
    if is_discarded:
        call_function(connection, "lazypage_set_offline(1)")
        write = call_function(connection, "lazypage_submit(?)", CREATE_SQL)
        connection.execute("SELECT * FROM draft").fetchall()
        call_function(connection, "lazypage_discard(?)", write["transaction_id"])
        call_function(connection, "lazypage_set_offline(0)")
    else:
        connection.execute(CREATE_SQL)
    cluster.open_replica(volume).execute("CREATE TABLE other(body)")
    call_function(connection, "lazypage_sync()")
    connection.execute("SELECT * FROM other").fetchall()
    rows = connection.execute(QUERY).fetchall()
    expected_rows = cluster.read_exported_rows(volume, QUERY)
    check_result(name, rows == expected_rows, f"read {rows}, expected {expected_rows}")
exit_with_status()
