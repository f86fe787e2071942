"""Input: a device's edit of a job's price is refused for a second statement. The device then inserts an event with a new note,
whose SQL reads the job's current price. A trigger copies both to the job. The device keeps mine. In the control, it updates the note directly.
Expected (resolve-conflicts.md): price 9. A newer expression that reads the column and leaves it unchanged does not count.
Fault: the trigger's copy of the unchanged price counts as a newer assignment. "mine" succeeds, and drops the edit.
"""

import itertools

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, price, note); INSERT INTO job VALUES (1, 0, NULL);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, is_open, is_used); INSERT INTO gate VALUES (1, 1, 0);
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, price, note);
    CREATE TRIGGER copy AFTER INSERT ON event
    BEGIN UPDATE job SET price = new.price, note = new.note WHERE id = new.job_id; END;"""
OLDER_SQL = """UPDATE gate SET is_used = 1 WHERE id = 1 AND is_open;
    UPDATE job SET price = 9 WHERE id = 1"""
NEWER_WRITES = {
    "control: a direct update": "UPDATE job SET price = price, note = 'new' WHERE id = 1",
    "INSERT with SELECT": "INSERT INTO event SELECT NULL, id, price, 'new' FROM job WHERE id = 1",
    "a subquery": "INSERT INTO event VALUES (NULL, 1, (SELECT price FROM job WHERE id = 1), 'new')",
}

cluster = Cluster("--shards", 1)
for name, mode in itertools.product(NEWER_WRITES, ("checked", "script")):
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(OLDER_SQL, mode=mode)
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 0")
        assert device.sync().conflicts
        device.execute(NEWER_WRITES[name], mode="checked")
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 1")
        device.sync()
        _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "mine")
        device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT price, note FROM job")
    check_result(f"{name}, {mode}", rows == [(9, "new")], (rows, error))
exit_with_status()
