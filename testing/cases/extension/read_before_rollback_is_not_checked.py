"""Input: an offline COMMIT of the extension takes a job within a SAVEPOINT, reads its total hours,
rolls back to the SAVEPOINT, and stores that total. Another device changes the job's hours.
Expected (K375, P8.1, docs/reference/sqlite-extension.md): the changed result of the query is listed.
Fault: no row is listed, so the documented recovery commits the outdated total.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, owner, hours) {};
    INSERT INTO job VALUES (101, 7, 4), (102, NULL, 9);
    CREATE TABLE estimate(total_hours);"""
cluster = Cluster()
for name, ending, options in (
    ("control: RELEASE", "RELEASE trial", ""),
    ("ROLLBACK TO", "ROLLBACK TO trial", ""),
    ("WITHOUT ROWID", "ROLLBACK TO trial", "WITHOUT ROWID"),
):
    volume = cluster.create_volume(SETUP_SQL.format(options))
    connection = open_offline_extension(cluster, volume)
    for sql in ("BEGIN", "SAVEPOINT trial", "UPDATE job SET owner = 7 WHERE id = 102"):
        connection.execute(sql)
    [total] = connection.execute("SELECT sum(hours) FROM job WHERE owner = 7").fetchall()
    connection.execute(ending)
    connection.execute("INSERT INTO estimate VALUES (?)", total)
    connection.execute("COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET hours = 1 WHERE id = 102")
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM estimate")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
