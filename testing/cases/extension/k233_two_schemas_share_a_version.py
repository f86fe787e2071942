"""Input: an extension connection queues a CREATE TABLE, reads, and discards the write. Another
device creates a different table. The connection syncs and reads `PRAGMA schema_version`.
Expected: (K233) the version that plain SQLite reads in the snapshot, unless the connection has seen
another schema with that version. Then it is higher, and the connection has the snapshot's schema.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_resident_extension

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
    is_correct = rows > expected_rows if is_discarded else rows == expected_rows
    check_result(name, is_correct, f"read {rows}, stored {expected_rows}")
    _, error = capture_error(connection.execute, "SELECT * FROM draft")
    check_result(f"{name}: schema", bool(error) == is_discarded, error)
    cluster.open_replica(volume).execute("INSERT INTO other VALUES (1)")
    call_function(connection, "lazypage_sync()")
    later_rows = connection.execute(QUERY).fetchall()
    check_result(f"{name}: same schema, same version", later_rows == rows, later_rows)
exit_with_status()
