"""Input: one online device deletes the last row of a sequential table, inserts a row, and edits it
by the number that the commit has returned. No other device writes. The race is repeated 30 times.
Expected: (W18, P8.2, K411) the edit commits.
Fault: it often conflicts with the device's own insert.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('job');
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'a'), (2, 'b');"""
INSERT_SQL = "INSERT INTO job(status) VALUES ('new') RETURNING id"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = ?"

cluster = Cluster("--shards", 1)
for name, deleted_id in (("control: no reuse", 1), ("reused number", 2)):
    errors = []
    for _ in range(30):
        with cluster.open_resident_replica(cluster.create_volume(SETUP_SQL)) as device:
            device.execute("DELETE FROM job WHERE id = ?", (deleted_id,), mode="checked")
            (key,) = device.execute(INSERT_SQL, mode="checked").rows
            if error := capture_error(device.execute, UPDATE_SQL, key, mode="checked")[1]:
                errors.append(error)
    check_result(name, not errors, (len(errors), errors[:1]))
exit_with_status()
