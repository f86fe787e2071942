"""Input: a DB-API transaction reads a job's status. A helper runs a query, or a failed INSERT,
between SAVEPOINT and RELEASE. Another device cancels the job, the connection syncs, and the
transaction updates the status that it has read.
Expected: (C18, P8.3) `ConflictError`, as at bb9feb3. The read precedes the SAVEPOINT, and the
application has called neither `commit` nor `rollback`.
cc8123e: the RELEASE ends the transaction and discards its reads. The cancellation is overwritten.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL

FAILING_INSERT_SQL = "INSERT INTO job(id) VALUES (102)"


def start_job(connection: lazypage.Connection) -> None:
    connection.execute("UPDATE job SET status = 'started' WHERE id = 101")
    connection.commit()


cluster = Cluster()
for name, statements in (
    ("control: no savepoint", ["SELECT count(*) FROM note"]),
    ("a query", ["SAVEPOINT helper", "SELECT count(*) FROM note", "RELEASE helper"]),
    (
        "a failed INSERT",
        ["SAVEPOINT helper", FAILING_INSERT_SQL, "ROLLBACK TO helper", "RELEASE helper"],
    ),
):
    volume = cluster.create_volume(JOBS_SQL)
    connection = lazypage.connect(volume, cluster.create_path())
    connection.execute("SELECT status FROM job WHERE id = 101").fetchall()
    for sql in statements:
        capture_error(connection.execute, sql)
    with cluster.open_replica(volume) as office:
        office.execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    connection.sync()
    _, error = capture_error(start_job, connection)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 101")
    check_result(name, rows == [("cancelled",)], f"committed {rows}, error {error!r}")
exit_with_status()
