"""Input: a device inserts an event, whose trigger looks up the status of its job. The write is refused for that status.
The device inserts a newer event, which commits, and keeps mine. In the control, the trigger copies a value of the event.
Expected: the newer status stays, or mine fails. "The newer value then stays, whichever side you keep"
(resolve-conflicts.md).
Fault: mine stores the older status.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    INSERT INTO job VALUES (1, 'open');
    CREATE TABLE label(code TEXT PRIMARY KEY, name TEXT);
    INSERT INTO label VALUES ('older', 'older'), ('newer', 'newer');
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, code TEXT);
    CREATE TRIGGER update_status AFTER INSERT ON event
    BEGIN UPDATE job SET status = {} WHERE id = new.job_id; END;"""
EXPRESSIONS = {
    "control: a copy": "new.code",
    "a lookup": "(SELECT name FROM label WHERE code = new.code)",
}

cluster = Cluster("--shards", 1)
for name, expression in EXPRESSIONS.items():
    volume = cluster.create_volume(SETUP_SQL.format(expression))
    device = cluster.open_resident_replica(volume)
    device.queue_script("INSERT INTO event(job_id, code) VALUES (1, 'older')")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    assert device.sync().conflicts
    device.execute("INSERT INTO event(job_id, code) VALUES (1, 'newer')", mode="checked")
    [conflict] = device.list_conflicts()
    capture_error(device.resolve_conflict, conflict, "mine")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    check_result(name, rows == [("newer",)], rows)
exit_with_status()
