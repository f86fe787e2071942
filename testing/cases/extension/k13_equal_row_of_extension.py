"""Input: an offline device edits job 2. Another device deletes it, and inserts an equal job that reuses
its rowid, through the SQLite extension, whose commits list no rowids.
Expected: (P8.2, K13) the edit is refused.
Fault: it commits on the new job.
"""

from support import Cluster, check_result, connect_extension, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'), (2, 'open');"""
cluster = Cluster("--shards", 1)
for name, status in (("control: the new job differs", "new"), ("the new job is equal", "open")):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 2")
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("DELETE FROM job WHERE id = 2")
    connection.execute("INSERT INTO job(status) VALUES (?)", (status,))
    refusals = upload_outbox(device)
    check_result(name, refusals, refusals)
exit_with_status()
