"""Input: a device's write of a price is refused for a second statement. A newer event fires a trigger that updates the job
and leaves its price as it is committed. The device keeps mine, or retries and then keeps mine.
Expected (resolve-conflicts.md): the jobs are those of both writes, in their order, in plain SQLite.
Fault: the older price replaces one that the trigger has assigned, or is left out although the trigger has not assigned it.
"""

import itertools
import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, price, note, version);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, is_open, is_used);
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, price, note);
    INSERT INTO job VALUES (1, 0, NULL, 0), (2, 0, NULL, 0);
    INSERT INTO gate VALUES (1, 1, 0);"""
GUARD_SQL = "UPDATE gate SET is_used = 1 WHERE id = 1 AND is_open"
OLDER_WRITES = [
    "UPDATE job SET price = 9 WHERE id = 1",
    "INSERT INTO event VALUES (NULL, 1, 9, 'a')",
]


def build_trigger(name: str, assignments: str, condition: str = "1") -> str:
    return f"""CREATE TRIGGER {name} AFTER INSERT ON event WHEN {condition}
        BEGIN UPDATE job SET {assignments} WHERE id = new.job_id; END;"""


def build_event(job_id: int, price: int | str) -> str:
    return f"INSERT INTO event VALUES (NULL, {job_id}, {price}, 'b');"


COPY = build_trigger("copy", "price = new.price")
OWN_TRIGGER = """CREATE TRIGGER count_updates AFTER UPDATE OF price, note ON job
    BEGIN UPDATE job SET version = 1 WHERE id = {}; END;"""
# The triggers and the newer write.
SCENARIOS = {
    "copy": (COPY, build_event(1, 0)),
    "two columns": (build_trigger("copy", "price = new.price, note = new.note"), build_event(1, 0)),
    "two statements": (COPY, build_event(2, 0) + build_event(1, 0)),
    "own trigger": (COPY + OWN_TRIGGER.format("new.id"), build_event(1, 0)),
    "another job": (COPY, build_event(2, 0)),
    "own trigger for another job": (COPY + OWN_TRIGGER.format(1), build_event(2, 0)),
    "own trigger of an UPDATE": (
        COPY + OWN_TRIGGER.format("new.id"),
        build_event(2, 0) + "UPDATE job SET note = 'c' WHERE id = 1",
    ),
    "fallback": (
        build_trigger("copy", "price = coalesce(new.price, price)"),
        build_event(1, "NULL"),
    ),
    "false condition": (
        build_trigger("copy", "price = new.price", "new.price")
        + build_trigger("copy_note", "note = new.note", "NOT new.price"),
        build_event(1, 0),
    ),
}
QUERY = "SELECT * FROM job"

cluster = Cluster("--shards", 1)
for name, older_sql, mode, action in itertools.product(
    SCENARIOS, OLDER_WRITES, ("checked", "script"), ("mine", "retry")
):
    triggers, newer_sql = SCENARIOS[name]
    model = sqlite3.connect(":memory:")
    model.executescript(f"{SETUP_SQL} {triggers} {older_sql}; {newer_sql}")
    volume, error = cluster.create_volume(SETUP_SQL + triggers), None
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(f"{GUARD_SQL}; {older_sql}", mode=mode)
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 0")
        [write] = device.sync().conflicts
        device.execute(newer_sql, mode="checked")
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 1")
        if action == "retry":
            capture_error(device.retry_write, write.transaction_id)
        device.sync()
        for conflict in device.list_conflicts():
            _, error = capture_error(device.resolve_conflict, conflict, "mine")
        failed_writes = device.sync().conflicts
    rows, expected = cluster.read_committed_rows(volume, QUERY), model.execute(QUERY).fetchall()
    check_result(
        f"{name}, {older_sql[:6]}, {mode}, {action}",
        rows == expected and not failed_writes,
        f"{rows}, expected {expected}, {error}",
    )
exit_with_status()
