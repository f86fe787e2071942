"""Input: a DB-API connection reads a job's status, and inserts a note between SAVEPOINT and
RELEASE. Another device cancels the job. The connection syncs and updates the status.
Expected: (C18, K200) the UPDATE conflicts, since neither `commit` nor `rollback` was called.
Fault: the RELEASE discards the earlier read, so the cancellation is overwritten.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL

cluster = Cluster()
for name, disables_autocommit in (("control: autocommit = False", True), ("default", False)):
    volume = cluster.create_volume(JOBS_SQL)
    connection = lazypage.connect(volume, cluster.create_path())
    if disables_autocommit:
        connection.autocommit = False
    connection.execute("SELECT status FROM job WHERE id = 101").fetchall()
    for sql in ("SAVEPOINT helper", "INSERT INTO note(body) VALUES ('seen')", "RELEASE helper"):
        connection.execute(sql)
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    if not connection.in_transaction:
        connection.sync()
    _, error = capture_error(connection.execute, "UPDATE job SET status = 'started' WHERE id = 101")
    error = error or capture_error(connection.commit)[1]
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 101")
    # The control's transaction is still open, so it cannot sync.
    error_class = lazypage.StaleSnapshotError if disables_autocommit else lazypage.ConflictError
    is_correct = rows == [("cancelled",)] and isinstance(error, error_class)
    check_result(name, is_correct, f"committed {rows}, error {error!r}")
exit_with_status()
