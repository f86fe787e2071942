"""Input: a device's write fires a trigger, and is refused for a second statement. A newer write fires the same trigger,
and commits. The device keeps mine, or retries and then keeps mine. SCHEMAS has lookups, conditions, chains, and triggers
on UPDATE and DELETE.
Expected: `job.status` is that of both writes in their order in plain SQLite. For AMBIGUOUS_SCHEMAS, "mine" may fail
instead, and "theirs" then ends the conflict with the newer value.
Fault: the older write's trigger replaces the newer value, or a derived value lacks one of the writes.
"""

import itertools
import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT, is_active, status, total);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, is_open, is_used);
    CREATE TABLE label(id INTEGER PRIMARY KEY, name, status);
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, amount INT);
    CREATE TABLE Task(id INTEGER PRIMARY KEY, job_id INT, Amount INT, Extra INT, changed_at,
        doubled AS (2 * amount));
    CREATE VIEW entry AS SELECT job_id, amount FROM event;
    INSERT INTO job VALUES (1, 'A', 1, 0, 0);
    INSERT INTO gate VALUES (1, 1, 0);
    INSERT INTO label VALUES (5, 'five', 'low'), (9, 'nine', 'high');
    INSERT INTO task VALUES (1, 1, 1, 0, NULL), (2, 1, 2, 0, NULL);"""
GUARD_SQL = "UPDATE gate SET is_used = 1 WHERE id = 1 AND is_open"
INSERTS = [f"INSERT INTO event VALUES (NULL, 1, {amount})" for amount in (9, 5)]
UPDATES = ["UPDATE task SET amount = 9 WHERE id = 1", "UPDATE task SET amount = 5 WHERE id = 2"]
INCREMENTS = [f"UPDATE task SET amount = amount + {amount} WHERE id = 1" for amount in (9, 5)]
DELETES = [f"DELETE FROM task WHERE id = {task_id}" for task_id in (1, 2)]
LOOKUP = "(SELECT name FROM label WHERE id = new.amount)"
ON_EVENT, ON_TASK = "AFTER INSERT ON event", "AFTER UPDATE ON task"
TIMESTAMP_SQL = """CREATE TRIGGER set_time AFTER UPDATE OF amount ON task
    BEGIN UPDATE task SET changed_at = datetime('now') WHERE id = new.id; END;"""
CHAIN_SQL = f"""CREATE TRIGGER copy_event {ON_EVENT}
    BEGIN UPDATE task SET amount = new.amount WHERE id = 1; END;"""
TOTAL_SQL = """CREATE TRIGGER set_total AFTER UPDATE OF status ON job
    BEGIN UPDATE job SET total = new.status * 2; END;"""
# Each with the trigger's event, its assignment to `status`, the two writes, and further triggers.
SCHEMAS = {
    "lookup": (ON_EVENT, LOOKUP, INSERTS, ""),
    "lookup of an equal name": (ON_EVENT, LOOKUP.replace("name", "status"), INSERTS, ""),
    "lookup by FROM": (ON_EVENT, "name FROM label WHERE label.id = new.amount", INSERTS, ""),
    "lookup of the key": (
        ON_EVENT,
        "new.amount WHERE id = (SELECT id FROM job WHERE code = 'A')",
        INSERTS,
        "",
    ),
    "condition on another column": (ON_EVENT, "new.amount WHERE is_active", INSERTS, ""),
    "query in WHEN": (f"{ON_EVENT} WHEN (SELECT 1 FROM label)", "new.amount", INSERTS, ""),
    "product with another column": (ON_EVENT, "is_active * new.amount", INSERTS, ""),
    "sum of a generated column": (ON_TASK, "(SELECT sum(doubled) FROM task)", UPDATES, ""),
    "sum by FROM": (ON_TASK, "sums FROM (SELECT sum(doubled) AS sums FROM task)", UPDATES, ""),
    "total of the status": (ON_EVENT, "new.amount; UPDATE job SET total = status * 2", INSERTS, ""),
    "total by a second trigger": (ON_EVENT, "new.amount", INSERTS, TOTAL_SQL),
    "UPDATE": (ON_TASK, "new.amount", UPDATES, ""),
    "UPDATE with lookup": (ON_TASK, LOOKUP, UPDATES, ""),
    "UPDATE with timestamp": (ON_TASK, "new.amount", UPDATES, TIMESTAMP_SQL),
    "UPDATE of a counter": (ON_TASK, "new.amount", INCREMENTS, ""),
    "UPDATE of two columns": (
        ON_TASK,
        "new.amount + new.extra",
        [UPDATES[0], "UPDATE task SET extra = 5 WHERE id = 1"],
        "",
    ),
    "DELETE": ("AFTER DELETE ON task", "old.amount", DELETES, ""),
    "chain and a statement": (
        ON_TASK,
        "new.amount",
        [INSERTS[0], "UPDATE job SET status = 5"],
        CHAIN_SQL,
    ),
}
AMBIGUOUS_SCHEMAS = {
    "condition on the value": (ON_EVENT, "new.amount WHERE status <> 'closed'", INSERTS, ""),
    "total of a changed column": (
        ON_EVENT,
        "new.amount; UPDATE job SET total = status * is_active",
        [f"UPDATE job SET is_active = 2; {INSERTS[0]}", INSERTS[1]],
        "",
    ),
    "chain": (ON_TASK, "new.amount", INSERTS, CHAIN_SQL),
    "lookup of a changed row": (
        ON_EVENT,
        LOOKUP,
        [f"UPDATE label SET name = 'renamed' WHERE id = 5; {INSERTS[0]}", INSERTS[1]],
        "",
    ),
    "view": (
        "INSTEAD OF INSERT ON entry",
        LOOKUP,
        [f"INSERT INTO entry VALUES (1, {amount})" for amount in (9, 5)],
        "",
    ),
}
QUERY = (
    "SELECT status, total, (SELECT sum(amount) FROM event), (SELECT sum(amount) FROM task) FROM job"
)


def run_in_sqlite(sql: str) -> list[tuple]:
    model = sqlite3.connect(":memory:")
    model.executescript(sql)
    return model.execute(QUERY).fetchall()


cluster, schemas = Cluster("--shards", 1), SCHEMAS | AMBIGUOUS_SCHEMAS
for name, mode, action in itertools.product(schemas, ("checked", "script"), ("mine", "retry")):
    event, assignment, (older_sql, newer_sql), other_sql = schemas[name]
    if mode == "checked" and older_sql in INCREMENTS:
        continue  # "mine" stores the value that the device has computed.
    schema = f"""{SETUP_SQL} {other_sql}
        CREATE TRIGGER set_status {event} BEGIN UPDATE job SET status = {assignment}; END;"""
    expected, error = run_in_sqlite(f"{schema} {older_sql}; {newer_sql}"), None
    if older_sql in INCREMENTS:
        # The conflict lists both values of the counter, and "mine" is that of the older write.
        expected = run_in_sqlite(f"{schema} {older_sql}" + f"; {newer_sql}" * (action == "retry"))
    volume = cluster.create_volume(schema)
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
            if name in AMBIGUOUS_SCHEMAS and "a trigger of write" in str(error):
                expected, error = run_in_sqlite(f"{schema} {newer_sql}"), None
                device.resolve_conflict(conflict, "theirs")
        failed_writes = device.sync().conflicts
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(
        f"{name}, {mode}, {action}",
        rows == expected and not failed_writes and not error,
        f"{rows}, expected {expected}, {error}",
    )
exit_with_status()
