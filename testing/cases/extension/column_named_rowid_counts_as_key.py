"""Input: an offline COMMIT selects a row by an ordinary column named `rowid`. Another device inserts
a row with the same value, or with another one.
Expected: (P8.1, K402) only the new match leaves a conflict.
Fault: the manual's recovery commits the write, which misses the new match.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

cluster = Cluster()
for column, key_sql, write_sql, inserted_value in [
    ("code", "", "UPDATE item SET status = 1", 5),
    ("rowid", "", "UPDATE item SET status = 1", 6),
    ("rowid", "", "UPDATE item SET status = 1", 5),
    ("ROWID", "id INTEGER PRIMARY KEY,", "DELETE FROM item", 6),
    ("ROWID", "id INTEGER PRIMARY KEY,", "DELETE FROM item", 5),
]:
    insert_sql = f"INSERT INTO item({column}, status) VALUES ({{}}, 0)"
    table_sql = f"CREATE TABLE item({key_sql} {column}, status)"
    volume = cluster.create_volume(f"{table_sql}; {insert_sql.format(5)}")
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"{write_sql} WHERE {column} = 5")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(insert_sql.format(inserted_value))
    conflicts = recover_commits(connection)
    name = f"{write_sql}, new row with {column} = {inserted_value}"
    check_result(name, bool(conflicts) == (inserted_value == 5), f"{len(conflicts)} conflicts")
exit_with_status()
