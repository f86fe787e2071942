"""Input: `lazypage_submit` is refused once. The connection then reads the open jobs to the end, and completes each with
`lazypage_submit`. Another device cancels job 3 meanwhile.
Expected (P8): the write of job 3 gets `Conflict`, as it does in release 0.4.0.
Fault: it overwrites the cancellation, because the read does not count. After a failed guard, SQLite answers it from its own
page cache. After a stale `strict` submit, the replica ignores every read until the next sync or write.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    CREATE TABLE part(stock);
    INSERT INTO part VALUES (0);
    INSERT INTO job VALUES (1, 'open'), (2, 'open'), (3, 'open'), (4, 'open');"""
QUERY = "SELECT id FROM job WHERE status = 'open'"
# The SQL of another device, and the SQL and the mode of the refused write.
SCENARIOS = {
    "control: no refusal": (None, None, None),
    "control: a conflict": ("UPDATE part SET stock = 1", "UPDATE part SET stock = 2", "checked"),
    "a failed guard": (None, "UPDATE part SET stock = stock - 1 WHERE stock > 0", "script"),
    "a stale strict write": ("UPDATE part SET stock = 1", "UPDATE part SET stock = 2", "strict"),
}

cluster = Cluster("--shards", 1)
for name, (rival_sql, refused_sql, mode) in SCENARIOS.items():
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("SELECT * FROM part").fetchall()
    connection.execute(QUERY).fetchall()
    if rival_sql:
        cluster.client.execute_remote(volume, rival_sql)
    if refused_sql:
        parameters = (refused_sql, mode)
        assert capture_error(connection.execute, "SELECT lazypage_submit(?, ?)", parameters)[1]
    job_ids = [job_id for (job_id,) in connection.execute(QUERY).fetchall()]
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled' WHERE id = 3")
    errors = {}
    for job_id in job_ids:
        sql = f"UPDATE job SET status = 'done' WHERE id = {job_id}"
        _, errors[job_id] = capture_error(connection.execute, "SELECT lazypage_submit(?)", (sql,))
    connection.close()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 3")
    is_correct = rows == [("cancelled",)] and "Conflict" in str(errors[3])
    check_result(name, is_correct, (rows, errors[3]))
exit_with_status()
