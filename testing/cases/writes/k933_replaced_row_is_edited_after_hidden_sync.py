"""Input: a device reads job 2. Another device deletes it, and inserts another job 2 with the same status. The device commits
20 unrelated writes, so that it syncs unrequested, or none in the control. It then edits job 2 in `checked` mode.
Expected: `Conflict`, since the device has never read the new job.
Fault: the edit commits on the new job.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, title, status);
    CREATE TABLE counter(value);
    INSERT INTO job VALUES (1, 'pump', 'open'), (2, 'valve', 'open');
    INSERT INTO counter VALUES (0);"""
EDIT_SQL = "UPDATE job SET status = 'done' WHERE id = 2"

cluster = Cluster("--shards", 1)
for name, write_count in (("control: no hidden sync", 0), ("a hidden sync", 20)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.query("SELECT * FROM job")
    cluster.client.execute_remote(volume, "DELETE FROM job WHERE id = 2")
    cluster.client.execute_remote(volume, "INSERT INTO job VALUES (2, 'seal', 'open')")
    for _ in range(write_count):
        device.execute("UPDATE counter SET value = value + 1", mode="checked")
    _, error = capture_error(device.execute, EDIT_SQL, mode="checked")
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 2")
    check_result(name, error and rows == [("open",)], (rows, error))
exit_with_status()
