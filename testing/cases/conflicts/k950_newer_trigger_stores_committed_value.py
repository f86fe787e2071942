"""Input: a device's write is refused for a second statement. A newer write of the device assigns the same cell through a
trigger or a view, and commits. The device then keeps mine.
Expected (resolve-conflicts.md): the job is that of both writes, in their order, in plain SQLite.
Fault: a newer view that stores the committed value does not count, and the older value replaces it.
"""

import itertools
import sqlite3

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, price, total);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, is_open, is_used);
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, price);
    INSERT INTO job VALUES (1, 0, 0);
    INSERT INTO gate VALUES (1, 1, 0);"""
VIEW_SCHEMA = """
    CREATE VIEW job_view AS SELECT * FROM job;
    CREATE TRIGGER on_view INSTEAD OF UPDATE ON job_view BEGIN
        UPDATE job SET price = new.price WHERE id = old.id; END;"""
GATE_SQL = "UPDATE gate SET is_used = 1 WHERE id = 1 AND is_open"
COPY_SQL = "UPDATE job SET price = new.price WHERE id = new.job_id"
EVENT_SQL = "INSERT INTO event VALUES (NULL, 1, {})"
UPDATE_SQL = "UPDATE job SET price = 9 WHERE id = 1"
VIEW_SQL = "UPDATE job_view SET price = {} WHERE id = 1"
# The trigger's body, the older write and the newer write.
SCENARIOS = {
    "control: trigger": (COPY_SQL, EVENT_SQL.format(9), EVENT_SQL.format(5)),
    "control: view": (COPY_SQL, UPDATE_SQL, VIEW_SQL.format(5)),
    "control: same value by UPDATE": (COPY_SQL, UPDATE_SQL, "UPDATE job SET price = 0"),
    "same value by trigger": (COPY_SQL, EVENT_SQL.format(9), EVENT_SQL.format(0)),
    "same value by view": (COPY_SQL, UPDATE_SQL, VIEW_SQL.format(0)),
}
QUERY = "SELECT price, total FROM job"

cluster = Cluster("--shards", 1)
for name, mode in itertools.product(SCENARIOS, ("checked", "script")):
    trigger_body, older_sql, newer_sql = SCENARIOS[name]
    schema = f"{SETUP_SQL} CREATE TRIGGER t AFTER INSERT ON event BEGIN {trigger_body}; END;"
    schema += VIEW_SCHEMA if "view" in name else ""
    model = sqlite3.connect(":memory:")
    model.executescript(f"{schema} {older_sql}; {newer_sql}")
    volume = cluster.create_volume(schema)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(f"{GATE_SQL}; {older_sql}", mode=mode)
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 0")
        assert device.sync().conflicts
        device.execute(newer_sql, mode="checked")
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 1")
        device.sync()
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
        failed_writes = device.sync().conflicts
    rows, expected = cluster.read_committed_rows(volume, QUERY), model.execute(QUERY).fetchall()
    is_correct = rows == expected and not failed_writes
    check_result(f"{name}, {mode}", is_correct, f"{rows}, expected {expected}, {failed_writes}")
exit_with_status()
