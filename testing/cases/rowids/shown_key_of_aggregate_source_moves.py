"""Input: a queued `script` write inserts a task for the open job that `min()` or `max()` selects,
and a later write completes that task by its shown rowid. Another device closes that job.
Expected: (W14, K358) the later write is refused, since the task is now that of another job.
Fault: it completes the task of the other job.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, name, due, is_open);
    INSERT INTO job VALUES (1, 'a', 10, 1), (2, 'b', 20, 1);
    CREATE TABLE task(id INTEGER PRIMARY KEY, name, due, is_done)"""

cluster = Cluster("--shards", 1)
for name, source_sql in [
    ("control: ORDER BY", "SELECT name, due FROM job WHERE is_open ORDER BY due LIMIT 1"),
    ("min", "SELECT name, min(due) FROM job WHERE is_open"),
    ("max", "SELECT name, max(-due) FROM job WHERE is_open"),
]:
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device, cluster.open_replica(volume) as other:
        device.set_offline(True)
        device.execute(f"INSERT INTO task(name, due) {source_sql}", mode="script")
        (key,) = device.query("SELECT id FROM task WHERE name = 'a'").rows
        device.execute("UPDATE task SET is_done = 1 WHERE id = ?", key, mode="script")
        other.execute("UPDATE job SET is_open = 0 WHERE id = 1")
        refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE is_done")
    check_result(name, refusals and not rows, (rows, refusals))
exit_with_status()
