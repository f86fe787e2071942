"""Input: an offline COMMIT of the extension reads a row by a TEXT parameter that contains a NUL, and
stores the result. Another device changes that row.
Expected (docs/reference/sqlite-extension.md): the changed result of the query is listed.
Fault: `sqlite3_expanded_sql` ends the text at the NUL, and `bound_sql.rs` treats that prefix as exact.
The recovery checks another row, lists nothing, and commits the outdated value.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE part(code TEXT PRIMARY KEY, price);
    INSERT INTO part VALUES ('pump-7', 10), ('pump' || char(0) || '7', 10);
    CREATE TABLE invoice(total);"""
cluster = Cluster()
for name, code in (("control: no NUL", "pump-7"), ("NUL", "pump\x007")):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    [price] = connection.execute("SELECT price FROM part WHERE code = ?", (code,)).fetchall()
    connection.execute("INSERT INTO invoice VALUES (?)", price)
    connection.execute("COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE part SET price = 99 WHERE code = ?", (code,))
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM invoice")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
