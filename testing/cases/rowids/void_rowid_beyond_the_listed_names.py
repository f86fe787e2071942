"""Input: an offline device queues `script` writes that show over 65,536 separate rowids. On the servers they
get other rowids. The device is reopened, and stores the oldest rowids in another table.
Expected: (W14) each of those writes is blocked once. Another write commits.
Fault: the replica forgets the oldest names, so the writes commit.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

ROW_COUNT, WRITE_COUNT = 60, 1100
SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TABLE note(job_id);
    CREATE TABLE setting AS SELECT 0 AS first_id"""
INSERT_SQL = "INSERT INTO job VALUES " + ", ".join(
    f"((SELECT first_id FROM setting) - ?1 - {2 * n})" for n in range(1, ROW_COUNT + 1)
)

cluster = Cluster("--shards", 1)
volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
with cluster.client.open_replica(volume, directory) as device:
    device.sync()
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    for index in range(1, WRITE_COUNT + 1):
        device.execute(INSERT_SQL, (1000 * index,), mode="script")
    job_ids = [row[0] for row in device.query("SELECT id FROM job ORDER BY id DESC").rows]
    cluster.open_replica(volume).execute("UPDATE setting SET first_id = 1")
    assert not upload_outbox(device)
with cluster.client.open_replica(volume, directory) as device:
    for job_id in (*job_ids[:3], job_ids[-1]):
        errors = [
            capture_error(device.execute, "INSERT INTO note VALUES (?)", (job_id,))[1]
            for _ in range(2)
        ]
        kinds = [error and error.kind for error in errors]
        check_result(f"job {job_id}", kinds == ["Blocked", None], errors)
    _, error = capture_error(device.execute, "INSERT INTO note VALUES (7)")
    check_result("control: another value", not error, error)
exit_with_status()
