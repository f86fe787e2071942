"""Input: an offline device queues 1,500 `script` inserts, and reads their rowids. On the servers they
insert no row. The device then stores the first rowid in another table.
Expected: (W14) that write is blocked.
Fault: the replica remembers only the last 1,024 such rowids, so the write commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, name); CREATE TABLE note(job_id);
    CREATE TABLE template(name); INSERT INTO template VALUES ('pump')"""

cluster = Cluster("--shards", 1)
for name, write_count in (("control: 10 writes", 10), ("1,500 writes", 1500)):
    with cluster.open_resident_replica(volume := cluster.create_volume(SETUP_SQL)) as device:
        device.set_offline(True)
        for _ in range(write_count):
            device.execute("INSERT INTO job(name) SELECT name FROM template", mode="script")
        [(job_id,)] = device.query("SELECT min(id) FROM job").rows
        cluster.open_replica(volume).execute("DELETE FROM template")
        assert not upload_outbox(device)
        _, error = capture_error(device.execute, "INSERT INTO note VALUES (?)", (job_id,))
        check_result(name, error and error.kind == "Blocked", error)
exit_with_status()
