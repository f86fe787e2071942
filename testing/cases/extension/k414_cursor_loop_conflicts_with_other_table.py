"""Input: on a partly resident table, an offline COMMIT updates each row of an open cursor.
Another device inserts into an unrelated table. In the control, the rows are fetched first.
Expected: no conflict is listed, and the recovery commits the updates.
Fault: the cursor is logged again after each write, and a conflict with the cause `read` is listed.
"""

from support import Cluster, check_result, connect_extension, exit_with_status
from support.connectors import recover_commits

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, owner, status, body); CREATE TABLE note(body);
    CREATE INDEX job_owner ON job(owner); CREATE VIEW own_job AS SELECT * FROM job WHERE owner = 7;
    WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < 3000)
    INSERT INTO job SELECT id, iif(id <= 5, 7, 8), 'open', zeroblob(200) FROM series;"""
QUERIES = (
    "SELECT id FROM job WHERE owner = 7 ORDER BY id LIMIT 10",
    "SELECT id FROM own_job",
    "SELECT id FROM job WHERE id IN (SELECT id FROM job WHERE owner = 7)",
    "SELECT DISTINCT id FROM job WHERE owner = 7",
    "SELECT id FROM job WHERE owner = 7 GROUP BY id",
    "WITH own AS (SELECT id FROM job WHERE owner = 7) SELECT id FROM own",
)

cluster = Cluster()
for sql in QUERIES:
    for is_control in (True, False):
        volume = cluster.create_volume(SETUP_SQL)
        connection = connect_extension(volume, cluster.create_path())
        connection.execute("SELECT * FROM own_job").fetchall()
        connection.execute("SELECT lazypage_set_offline(1)").fetchall()
        connection.execute("BEGIN")
        cursor = connection.execute(sql)
        for row in cursor.fetchall() if is_control else cursor:
            connection.execute("UPDATE job SET status = 'done' WHERE id = ?", row)
        connection.execute("COMMIT")
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("INSERT INTO note VALUES (1)")
        conflicts = recover_commits(connection)
        check_result(
            f"control: {sql}" if is_control else sql,
            not conflicts,
            [conflict["rows"] for conflict in conflicts],
        )
exit_with_status()
