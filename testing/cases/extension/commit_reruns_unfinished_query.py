"""Input: within an online transaction of the extension, a recursive query follows a cycle. The
application reads only its first row, or interrupts it. It then inserts a row and commits.
Expected: (C31) COMMIT returns.
Fault: COMMIT runs the query to its end, without the progress handler, and does not return.
"""

from support import Cluster, capture_error, check_result, exit_with_status, start_call, wait_until
from support.connectors import open_resident_extension

SETUP_SQL = """CREATE TABLE part(id INTEGER PRIMARY KEY, parent_id); CREATE TABLE log(body);
    INSERT INTO part VALUES (1, 2), (2, 3), (3, 4), (4, 3)"""
QUERY = """WITH RECURSIVE path(id) AS (
        SELECT 1 UNION ALL SELECT parent_id FROM part JOIN path USING (id)
    ) SELECT id FROM path WHERE id < 3"""
COMMIT_TIMEOUT = 20
cluster = Cluster()
for name, sql, is_interrupted in (
    ("control: LIMIT", f"{QUERY} LIMIT 1", False),
    ("first row", QUERY, False),
    ("interrupted", QUERY, True),
):
    connection = open_resident_extension(cluster, cluster.create_volume(SETUP_SQL))
    connection.set_progress_handler(lambda: 1, 100_000)
    connection.execute("BEGIN")
    cursor = connection.execute(sql)
    capture_error(cursor.fetchall if is_interrupted else cursor.fetchone)
    cursor.close()
    connection.execute("INSERT INTO log VALUES ('done')")
    commit = start_call(connection.commit)
    is_done = wait_until(commit.done, COMMIT_TIMEOUT)
    check_result(name, is_done and not commit.exception(), f"COMMIT has returned: {is_done}")
exit_with_status()
