"""Input: a trigger sets a job's due date to a week from now when its priority changes. A device assigns the priority and the status.
The office assigns the status and a due date. The device keeps theirs. In the control, the trigger stores a constant.
Expected (rust-client.md): the office's due date stays, and "theirs" may fail. Only a trigger that stores the current time is exempt.
Fault: every expression with 'now' counts as a modification time, so "theirs" replaces the listed value of the office without an error.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, priority, due_date);
    INSERT INTO job VALUES (1, 'open', 1, NULL);
    CREATE TRIGGER set_due_date AFTER UPDATE OF priority ON job
    BEGIN UPDATE job SET due_date = {}; END;"""
VALUES = {
    "control: a constant": "'2040-01-01' WHERE id = new.id",
    "a week from now": "date('now', '+7 days') WHERE id = new.id",
    "a sum": "unixepoch() + 604800 WHERE id = new.id",
    "a condition in WHERE": "date('now') WHERE id = new.id AND new.priority = 2",
}

cluster = Cluster("--shards", 1)
for name, value in VALUES.items():
    volume = cluster.create_volume(SETUP_SQL.format(value))
    with cluster.open_resident_replica(volume) as device:
        device.queue_script("UPDATE job SET status = 'done', priority = 2 WHERE id = 1")
        cluster.client.execute_remote(
            volume, "UPDATE job SET status = 'office', due_date = '2030-01-01'"
        )
        device.sync()
        _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "theirs")
        device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status, due_date FROM job")
    check_result(name, rows == [("office", "2030-01-01")], (rows, error))
exit_with_status()
