"""Input: a trigger sets `updated_at` in each updated job. A device assigns a status and a note, and the office assigns
the status. The device keeps theirs. In the control, the device assigns only the status.
Expected: the office's status and the device's note are stored.
Fault: "theirs" fails, because the trigger of the kept note would replace the office's `updated_at`.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, note, updated_at);
    INSERT INTO job VALUES (1, 'open', NULL, NULL);
    CREATE TRIGGER set_time AFTER UPDATE OF status, note ON job
    BEGIN UPDATE job SET updated_at = datetime('now') || hex(randomblob(8)) WHERE id = new.id; END;"""

cluster = Cluster("--shards", 1)
for name, assignment, note in (("control", "", None), ("a kept note", ", note = 'valve'", "valve")):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(f"UPDATE job SET status = 'done'{assignment} WHERE id = 1")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office'")
    device.sync()
    _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "theirs")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status, note FROM job")
    check_result(name, rows == [("office", note)], f"{rows}, {error}")
exit_with_status()
