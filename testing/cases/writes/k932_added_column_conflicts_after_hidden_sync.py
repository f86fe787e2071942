"""Input: a device reads a job. Another device adds or drops a column, and may change the job. The device commits 20 unrelated
writes, so that it syncs unrequested, or none in the control. It then deletes or updates the job in `checked` mode.
Expected (write-modes.md): only an unseen value in a column that the write overwrites is a conflict.
Fault: `Conflict` from the device after each such migration.
"""

import itertools

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, title, status);
    CREATE TABLE counter(value);
    INSERT INTO job VALUES (1, 'pump', 'open');
    INSERT INTO counter VALUES (0);"""
ADD_SQL, DROP_SQL = "ALTER TABLE job ADD priority", "ALTER TABLE job DROP title"
DELETE_SQL, UPDATE_SQL = "DELETE FROM job WHERE id = 1", "UPDATE job SET status = 'done'"
SCENARIOS = [
    (ADD_SQL, DELETE_SQL, None),
    (f"{ADD_SQL}; UPDATE job SET priority = 1", DELETE_SQL, "Conflict"),
    (f"{ADD_SQL}; UPDATE job SET priority = 1", UPDATE_SQL, None),
    (DROP_SQL, UPDATE_SQL, None),
    (f"{DROP_SQL}; UPDATE job SET status = 'cancelled'", UPDATE_SQL, "Conflict"),
]

cluster = Cluster("--shards", 1)
for (migration_sql, sql, expected_kind), write_count in itertools.product(SCENARIOS, (0, 20)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.query("SELECT * FROM job")
    cluster.client.execute_remote(volume, migration_sql)
    for _ in range(write_count):
        device.execute("UPDATE counter SET value = value + 1", mode="checked")
    _, error = capture_error(device.execute, sql, mode="checked")
    name = f"{migration_sql}, {write_count} writes, {sql}"
    check_result(name, (error and error.kind) == expected_kind, error)
exit_with_status()
