"""Input: a device completes a job and gives it to technician 2. That write is refused, because the office has changed the
status. The device then removes technician 1, whose foreign key action changes the job. It then keeps mine.
Expected (C7): the job belongs to technician 2, as after both writes in either order, and as in release 0.4.0.
Fault: the action counts as a newer choice of that column, so "mine" drops the assignment.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE technician(id INTEGER PRIMARY KEY);
    CREATE TABLE job(
        id INTEGER PRIMARY KEY,
        status,
        technician_id REFERENCES technician ON DELETE SET NULL ON UPDATE CASCADE);
    INSERT INTO technician VALUES (1), (2), (3);
    INSERT INTO job VALUES (1, 'open', 1);"""
NEWER_WRITES = {
    "control: another technician": "DELETE FROM technician WHERE id = 3",
    "ON DELETE SET NULL": "DELETE FROM technician WHERE id = 1",
    "ON UPDATE CASCADE": "UPDATE technician SET id = 7 WHERE id = 1",
}

cluster = Cluster("--shards", 1)
for name, newer_sql in NEWER_WRITES.items():
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script("UPDATE job SET status = 'done', technician_id = 2 WHERE id = 1")
        cluster.client.execute_remote(volume, "UPDATE job SET status = 'paused'")
        assert device.sync().conflicts
        device.execute(newer_sql)
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
        failed_writes = device.sync().conflicts
    rows = cluster.read_committed_rows(volume, "SELECT status, technician_id FROM job")
    check_result(name, rows == [("done", 2)] and not failed_writes, (rows, failed_writes))
exit_with_status()
