"""Input: in an offline COMMIT of the extension, an upsert by `rowid` fails a CHECK. The table has
no INTEGER PRIMARY KEY. Another device raises the limit that caused the failure.
Expected: (K351) the recovery lists that row as a read.
Fault: the transaction commits without a conflict.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE stock({}quantity, capacity, CHECK (quantity <= capacity));
    CREATE TABLE note(body); INSERT INTO stock(rowid, quantity, capacity) VALUES (1, 1, 2);"""
UPSERT_SQL = """INSERT INTO stock(rowid, quantity) VALUES (1, 5)
    ON CONFLICT DO UPDATE SET quantity = excluded.quantity"""

cluster = Cluster()
for name, key_sql in (("control: rowid alias", "id INTEGER PRIMARY KEY, "), ("no alias", "")):
    volume = cluster.create_volume(SETUP_SQL.format(key_sql))
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    assert capture_error(connection.execute, UPSERT_SQL)[1], "the upsert did not fail"
    connection.execute("INSERT INTO note VALUES ('rejected')")
    connection.execute("COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE stock SET capacity = 9")
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, len(conflicts) == 1 and rows == [], rows)
exit_with_status()
