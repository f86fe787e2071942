"""Input: a device inserts an event, whose trigger assigns the status of its job. The write is refused for that status. The
device inserts a newer event, which commits, and keeps mine. In the control, the older write assigns the status itself.
Expected: the newer status stays, or mine fails. "The newer value then stays, whichever side you keep"
(resolve-conflicts.md).
Fault: the assignments of an older write's triggers are not compared, so mine stores the older status.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    INSERT INTO job VALUES (1, 'open');
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, status TEXT);
    CREATE TRIGGER update_status AFTER INSERT ON event
    BEGIN UPDATE job SET status = new.status WHERE id = new.job_id; END;"""
OLDER_WRITES = {
    "control: a statement": "UPDATE job SET status = 'older' WHERE id = 1",
    "a trigger": "INSERT INTO event(job_id, status) VALUES (1, 'older')",
}

cluster = Cluster("--shards", 1)
for name, older_sql in OLDER_WRITES.items():
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(older_sql)
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    assert device.sync().conflicts
    device.execute("INSERT INTO event(job_id, status) VALUES (1, 'newer')", mode="checked")
    [conflict] = device.list_conflicts()
    capture_error(device.resolve_conflict, conflict, "mine")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    check_result(name, rows == [("newer",)], rows)
exit_with_status()
