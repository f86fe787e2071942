"""An offline COMMIT of the extension counts rows, without reading the table's root page on its own connection.

Expected: another device's insert is listed as a changed read (P8.1, docs/reference/sqlite-extension.md).
Fault: the conflict has no rows, so the manual's recovery cancels a job that has a booking.
"""

from support import Cluster, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function, recover_commits

SETUP_SQL = """
    CREATE TABLE booking(id INTEGER PRIMARY KEY AUTOINCREMENT, job_id INT, name TEXT);
    CREATE INDEX booking_by_job ON booking(job_id);"""
COUNT_SQL = "SELECT count(*) FROM booking WHERE job_id = 101"

cluster = Cluster()
for name, query, has_trace in [
    ("control: covering index", COUNT_SQL, False),
    ("control: table scan with a trace callback", "SELECT count(name) FROM booking", True),
    ("covering index with a trace callback", COUNT_SQL, True),
    ("lazypage_query", f"SELECT lazypage_query('{COUNT_SQL}')", False),
]:
    volume, directory = cluster.create_volume(JOBS_SQL + SETUP_SQL), cluster.create_path()
    connection = connect_extension(volume, directory)
    connection.execute("PRAGMA integrity_check").fetchall()
    connection.close()
    connection = connect_extension(volume, directory, "&offline=1")
    if has_trace:
        connection.set_trace_callback(lambda sql: None)
    connection.executescript(
        f"BEGIN; {query}; UPDATE job SET status = 'cancelled' WHERE id = 101; COMMIT"
    )
    assert call_function(connection, "lazypage_outbox()")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO booking VALUES (1, 101, 'x')")
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 101")
    check_result(name, rows == [("open",)], f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
