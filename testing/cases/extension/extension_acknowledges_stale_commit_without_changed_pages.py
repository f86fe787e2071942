"""Input: an extension connection commits status = 'done'. Another device commits 'reopened'. The
first connection, which has not synced, sets status = 'done' again: once online, once offline.
Expected: (C31, C32, W1, B1, B2) the COMMIT fails with SQLITE_BUSY_SNAPSHOT (only online), or is a
conflict, or the committed status is 'done'. The DB-API raises StaleSnapshotError for this program.
bb9feb3: the UPDATE reports one row and COMMIT succeeds, but nothing is sent or queued. The status
stays 'reopened', and no error or conflict ever reports the lost write.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_resident_extension

cluster = Cluster()


def check_second_update(name, status, is_offline):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_resident_extension(cluster, volume)
    connection.execute("UPDATE job SET status = 'done' WHERE id = 101")
    with cluster.open_replica(volume) as office:
        office.execute("UPDATE job SET status = 'reopened' WHERE id = 101")
    call_function(connection, "lazypage_set_offline(?)", is_offline)
    sql = f"BEGIN; UPDATE job SET status = '{status}' WHERE id = 101; COMMIT"
    _, error = capture_error(connection.executescript, sql)
    call_function(connection, "lazypage_set_offline(0)")
    conflict_count = len(call_function(connection, "lazypage_sync()")["conflicts"])
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 101")
    is_correct = (not is_offline) if error else (conflict_count or rows == [(status,)])
    check_result(name, is_correct, f"error {error!r}, {conflict_count} conflicts, committed {rows}")


check_second_update("control: online, another value", "closed", False)
check_second_update("control: offline, another value", "closed", True)
check_second_update("online, the value of the stale snapshot", "done", False)
check_second_update("offline, the value of the stale snapshot", "done", True)
exit_with_status()
