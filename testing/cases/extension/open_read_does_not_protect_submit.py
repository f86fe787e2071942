"""Input: a connection has had one refused write. It then reads the open jobs, and completes each with
`lazypage_submit` while that read is open: as a cursor, or between BEGIN and COMMIT. Another device cancels job 3 meanwhile.
Expected (P8): the write of job 3 gets `Conflict`, as it does in release 0.4.0.
Fault: it overwrites the cancellation. The reply to the first write brings a sync, and the read counts only once it has ended.
"""

import itertools

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    CREATE TABLE note(body);
    INSERT INTO note VALUES (0);
    INSERT INTO job VALUES (1, 'open'), (2, 'open'), (3, 'open'), (4, 'open');"""
REFUSED_WRITES = {
    "no refusal": None,
    "Conflict": "SELECT lazypage_submit('UPDATE note SET body = 2')",
    "StaleSnapshot": "UPDATE note SET body = 2",
}

cluster = Cluster("--shards", 1)
for refusal, read_kind in itertools.product(REFUSED_WRITES, ("finished", "cursor", "BEGIN")):
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    if refused_sql := REFUSED_WRITES[refusal]:
        connection.execute("SELECT * FROM note").fetchall()
        cluster.client.execute_remote(volume, "UPDATE note SET body = 1")
        assert capture_error(connection.execute, refused_sql)[1]
        connection.execute("SELECT lazypage_sync()").fetchall()
    if read_kind == "BEGIN":
        connection.execute("BEGIN")
    cursor = connection.execute("SELECT id FROM job WHERE status = 'open'")
    errors = {}
    for (job_id,) in cursor if read_kind == "cursor" else cursor.fetchall():
        if job_id == 1:
            cluster.client.execute_remote(
                volume, "UPDATE job SET status = 'cancelled' WHERE id = 3"
            )
        sql = f"UPDATE job SET status = 'done' WHERE id = {job_id}"
        _, errors[job_id] = capture_error(connection.execute, "SELECT lazypage_submit(?)", (sql,))
    connection.commit()
    connection.close()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 3")
    prefix = "control: " if refused_sql is None or read_kind == "finished" else ""
    is_correct = rows == [("cancelled",)] and "Conflict" in str(errors[3])
    check_result(f"{prefix}{refusal}, {read_kind}", is_correct, (rows, errors[3]))
exit_with_status()
