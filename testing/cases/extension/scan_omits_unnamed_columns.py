"""Input: an offline COMMIT of the extension reads, with a REAL parameter (every number of
better-sqlite3) or in a trigger, `x IN table` or the hidden rowid of a table with a TEXT key.
Another device changes the result.
Expected (K367, P8.1, docs/reference/sqlite-extension.md): the conflict lists a row.
Fault: it lists none, so the documented recovery commits a value from the outdated read.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE reading(meter TEXT PRIMARY KEY, value);
    INSERT INTO reading VALUES ('a', 1), ('b', 2);
    CREATE TABLE on_call(technician_id); INSERT INTO on_call VALUES (7);
    CREATE TABLE result(value);
    CREATE TABLE claim(owner);
    CREATE TRIGGER check_claim BEFORE INSERT ON claim WHEN new.owner NOT IN on_call
    BEGIN SELECT raise(ABORT, 'not on call'); END;"""
LATEST_SQL = "INSERT INTO result SELECT meter FROM reading ORDER BY rowid DESC LIMIT ?"
REPLACE_SQL = "REPLACE INTO reading VALUES ('a', 3)"
MEMBER_SQL = "INSERT INTO result SELECT ? IN on_call"
UPDATE_SQL = "UPDATE on_call SET technician_id = 8"
RESULT_QUERY = "SELECT * FROM result UNION ALL SELECT * FROM claim"
cluster = Cluster()


def check_conflict(name: str, sql: str, parameter: float, concurrent_sql: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute(sql, (parameter,))
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(concurrent_sql)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, RESULT_QUERY)
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")


check_conflict("control: rowid, INTEGER parameter", LATEST_SQL, 1, REPLACE_SQL)
check_conflict("control: IN table, INTEGER parameter", MEMBER_SQL, 7, UPDATE_SQL)
check_conflict("rowid, REAL parameter", LATEST_SQL, 1.0, REPLACE_SQL)
check_conflict("IN table, REAL parameter", MEMBER_SQL, 7.0, UPDATE_SQL)
check_conflict("IN schema.table", MEMBER_SQL.replace("IN ", "IN main."), 7.0, UPDATE_SQL)
check_conflict("IN table, in a trigger", "INSERT INTO claim VALUES (?)", 7, UPDATE_SQL)
exit_with_status()
