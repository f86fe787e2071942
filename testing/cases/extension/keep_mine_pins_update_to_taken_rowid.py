"""Input: offline, the extension inserts the job 'mine'. A later `lazypage_submit` runs `UPDATE job
... WHERE title = 'mine'`. Another device inserts the job 'theirs' with the same rowid. The
application renumbers the insert with `mine`, or discards it, and keeps `mine` for the UPDATE.
Expected: (W20, P8.2) `mine` changes only the row that the UPDATE matched on the device. The other
device's job stays open.
3c1cac0: the UPDATE is pinned to its recorded rowid, and so commits on the job 'theirs'.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

INSERT_SQL = "INSERT INTO job(title, status) VALUES (?, 'open')"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE title = 'mine'"

cluster = Cluster()


def check_other_job(name: str, is_script: bool, discards_insert: bool) -> None:
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute(INSERT_SQL, ("mine",))
    if is_script:
        call_function(connection, "lazypage_submit(?)", UPDATE_SQL)
    else:
        connection.execute(UPDATE_SQL)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(INSERT_SQL, ("theirs",))
    (conflict,) = recover_commits(connection)
    if discards_insert:
        call_function(connection, "lazypage_discard(?)", conflict["transaction_id"])
    else:
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    causes = []
    for conflict in recover_commits(connection):
        causes += [(row["key"], row["cause"]) for row in conflict["rows"]]
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT title, status FROM job WHERE id > 102")
    check_result(name, ("theirs", "open") in rows, f"committed {rows}, listed {causes}")


check_other_job("control: a plain UPDATE, renumbered insert", False, False)
check_other_job("control: a plain UPDATE, discarded insert", False, True)
check_other_job("a script, renumbered insert", True, False)
check_other_job("a script, discarded insert", True, True)
exit_with_status()
