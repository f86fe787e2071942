"""K13.
Input: a write deletes job 2 of a sequential table, and inserts an equal job, which gets that number.
A device edits job 2 on the earlier snapshot.
Expected: (P8.2) the edit is refused, unless the device has made that write and seen its outcome.
Fault: it commits on another device's new job.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('job'); CREATE TABLE note(text);
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open'), (2, 'open');"""
REUSE_SQL = "DELETE FROM job WHERE id = 2; INSERT INTO job(status) VALUES ('open'), ('new')"

cluster = Cluster("--shards", 1)
for mode, is_own_write in (("script", True), ("script", False), ("checked", False)):
    volume = cluster.create_volume(SETUP_SQL)
    device, other_device = (cluster.open_resident_replica(volume) for _ in range(2))
    other_device.execute("INSERT INTO note VALUES (1)")
    (device if is_own_write else other_device).execute(REUSE_SQL, mode=mode)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 2")
    is_committed = not upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job WHERE status = 'done'")
    is_correct = is_committed == bool(rows) == is_own_write
    check_result(f"{mode}, {is_own_write=}", is_correct, (is_committed, rows))
exit_with_status()
