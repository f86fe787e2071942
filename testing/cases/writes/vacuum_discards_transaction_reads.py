"""A DB-API transaction reads a value, runs a VACUUM, syncs, and writes the value. Another device has changed it.

Expected: the write raises ConflictError, since neither commit nor rollback has ended the transaction (C18, K309).
Fault: the VACUUM has dropped the reads, so the write overwrites the other device's value.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL

cluster = Cluster()
for name, sql, mode, is_refused in [
    ("control: another failed write", "DELETE FROM missing_table", "checked", True),
    ("failed VACUUM", "VACUUM", "checked", True),
    ("VACUUM", "VACUUM", "strict", False),
    ("auto_vacuum", "PRAGMA auto_vacuum = FULL", "strict", False),
]:
    volume = cluster.create_volume(JOBS_SQL)
    connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
    connection.execute("SELECT status FROM job WHERE id = 101").fetchall()
    assert bool(capture_error(connection.execute, sql)[1]) == is_refused
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET status = 'theirs'")
    connection.sync()
    capture_error(connection.execute, "UPDATE job SET status = 'mine' WHERE id = 101")
    capture_error(connection.commit)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 101")
    check_result(name, rows == [("theirs",)], rows)
exit_with_status()
