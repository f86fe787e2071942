"""Input: an offline COMMIT opens a cursor, takes a job within a SAVEPOINT, reads that job from the
cursor, keeps or undoes the write, and stores the total. Another device changes the job's hours.
Expected: (K403, P8.1) the changed result of the query is listed.
Fault: no row is listed, so the documented recovery commits the outdated total.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, owner, hours);
    INSERT INTO job VALUES (101, 7, 4), (102, 7, 1), (103, NULL, 9);
    CREATE TABLE estimate(total_hours);"""
QUERY = "SELECT hours FROM job WHERE owner = 7"

cluster = Cluster()
for name, is_opened_early, ending_sql in (
    ("control: later cursor, RELEASE", False, "RELEASE trial"),
    ("control: later cursor, ROLLBACK TO", False, "ROLLBACK TO trial"),
    ("RELEASE", True, "RELEASE trial"),
    ("ROLLBACK TO", True, "ROLLBACK TO trial"),
):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    cursor = connection.execute(QUERY) if is_opened_early else None
    connection.execute("SAVEPOINT trial")
    connection.execute("UPDATE job SET owner = 7 WHERE id = 103")
    total_hours = sum(hours for (hours,) in cursor or connection.execute(QUERY))
    assert total_hours == 14
    connection.execute(ending_sql)
    connection.execute("INSERT INTO estimate VALUES (?)", (total_hours,))
    connection.execute("COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET hours = 2 WHERE id = 103")
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM estimate")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
