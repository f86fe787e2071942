"""Input: a connection has an unrelated temporary table. It reads the open jobs, and completes each with `lazypage_submit`,
without another read. Another device cancels job 3 meanwhile.
Expected (P8): the write of job 3 gets `Conflict`, as it does without the temporary table.
Fault: it overwrites the cancellation. The extension's own query for temporary objects counts as a read of the application.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'), (2, 'open'), (3, 'open'), (4, 'open');"""
# The schema then has several pages.
SETUP_SQL += "".join(f"CREATE TABLE filler_{index}({'x' * 1000});" for index in range(12))
SCENARIOS = {
    "control: no temporary object": "",
    "a temporary table": "CREATE TEMP TABLE selection(id)",
    "a temporary view": "CREATE TEMP VIEW constant AS SELECT 1",
    "a table-valued function": "",
}

cluster = Cluster("--shards", 1)
for name, temporary_sql in SCENARIOS.items():
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute(temporary_sql)
    jobs = connection.execute("SELECT id FROM job WHERE status = 'open'").fetchall()
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled' WHERE id = 3")
    errors, submit_sql = {}, "SELECT lazypage_submit(?)"
    if name == "a table-valued function":
        submit_sql = "SELECT count(*) FROM json_each(lazypage_submit(?))"
    for (job_id,) in jobs:
        sql = f"UPDATE job SET status = 'done' WHERE id = {job_id}"
        _, errors[job_id] = capture_error(connection.execute, submit_sql, (sql,))
    connection.close()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 3")
    is_correct = rows == [("cancelled",)] and "Conflict" in str(errors[3])
    check_result(name, is_correct, (rows, errors[3]))
exit_with_status()
