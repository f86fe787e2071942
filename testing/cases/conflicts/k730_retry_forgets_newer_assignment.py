"""Input: the servers refuse a device's edit of a status. The device queues a newer status, retries the refused write,
and syncs. The retry is refused again, and the device keeps mine. In a second input, the newer status has committed,
and an edit of another job is queued before the retry. In the control, no write is queued before the retry.
Expected: the status is the newer one, since only a force or a supplied value replaces it (resolve-conflicts.md).
Fault: a write that commits while the retry is queued clears the stored assignments, so mine stores the older status.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    INSERT INTO job VALUES (1, 'open'), (2, 'open');"""
NEWER_SQL = "UPDATE job SET status = 'newer' WHERE id = 1"
OTHER_SQL = "UPDATE job SET status = 'started' WHERE id = 2"

cluster = Cluster("--shards", 1)
for name, committed_writes, queued_writes in (
    ("control: no queued write", [NEWER_SQL], []),
    ("the newer write is queued", [], [NEWER_SQL]),
    ("an unrelated write is queued", [NEWER_SQL], [OTHER_SQL]),
):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script("UPDATE job SET status = 'older' WHERE id = 1")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    [refused_write] = device.sync().conflicts
    for sql in committed_writes:
        device.execute(sql, mode="checked")
    for sql in queued_writes:
        device.queue_script(sql)
    capture_error(device.retry_write, refused_write.transaction_id)
    device.sync()
    [conflict] = device.list_conflicts()
    device.resolve_conflict(conflict, "mine")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
    check_result(name, rows == [("newer",)], rows)
exit_with_status()
