"""`sync_and_query` finds a queued `strict` insert refused, and then its query fails. The application deletes its row by rowid.

Expected: the DELETE is blocked, because no call has reported the refusal (P7.4, W14; compare K55).
Fault: the binding drops the report, which counts as read, and the DELETE removes another device's row.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL

QUERY = "SELECT body FROM note"
cluster = Cluster()
for name, run_query in [
    (
        "control: auto_sync",
        lambda replica: lazypage.Connection(replica, auto_sync=True).execute(QUERY),
    ),
    ("sync_and_query", lambda replica: replica.sync_and_query(QUERY)),
]:
    volume = cluster.create_volume(JOBS_SQL)
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    rowid = replica.execute(
        "INSERT INTO job(title) VALUES ('mine')", mode="strict"
    ).last_insert_rowid
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(
            "INSERT INTO job(title) VALUES ('theirs'); ALTER TABLE note RENAME body TO content"
        )
    replica.set_offline(False)
    assert capture_error(run_query, replica)[1]
    error = capture_error(replica.execute, "DELETE FROM job WHERE id = ?", (rowid,))[1]
    rows = cluster.read_committed_rows(volume, "SELECT title FROM job")
    check_result(name, ("theirs",) in rows, f"error {error}, committed {rows}")
exit_with_status()
