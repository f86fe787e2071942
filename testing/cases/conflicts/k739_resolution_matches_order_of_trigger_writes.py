"""Input: a device inserts an event, which is refused for a second statement. It inserts a newer event, which commits. It
then keeps mine, or retries after the office has undone its change. Each trigger of TRIGGERS maintains a summary of the
events, and both write modes are used.
Expected: "mine" succeeds, and the summary is that of both events in their order in plain SQLite. So it is after a
retry, unless `retry_write` fails.
Fault: the older event's trigger replaces the newer value, or a derived value lacks one of the events.
"""

import itertools
import sqlite3

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, summary, changed_at);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, is_open, is_used);
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, amount INT);
    INSERT INTO job VALUES (1, 0, NULL);
    INSERT INTO gate VALUES (1, 1, 0);"""
UPDATE_SQL = "UPDATE job SET summary = {} WHERE id = new.job_id"
TRIGGERS = {
    "copy": UPDATE_SQL.format("new.amount"),
    "copy with time": UPDATE_SQL.format("new.amount, changed_at = strftime('%J', 'now')"),
    "long copy": UPDATE_SQL.format("printf('%.*c', 1000 * new.amount, 'x')"),
    "REPLACE": "REPLACE INTO job VALUES (new.job_id, new.amount, NULL)",
    "upsert": "INSERT INTO job VALUES (1, 0, 0) ON CONFLICT DO UPDATE SET summary = new.amount",
    "counter": UPDATE_SQL.format("summary + new.amount"),
    "sum": UPDATE_SQL.format("(SELECT sum(amount) FROM event)"),
}
OLDER_SQL = (
    "UPDATE gate SET is_used = 1 WHERE id = 1 AND is_open; INSERT INTO event VALUES (NULL, 1, 3)"
)
NEWER_SQL = "INSERT INTO event VALUES (NULL, 1, 5)"
QUERY = "SELECT summary, (SELECT sum(amount) FROM event) FROM job"

cluster = Cluster("--shards", 1)
for name, mode, action in itertools.product(TRIGGERS, ("checked", "script"), ("mine", "retry")):
    schema = f"{SETUP_SQL} CREATE TRIGGER t AFTER INSERT ON event BEGIN {TRIGGERS[name]}; END;"
    model = sqlite3.connect(":memory:")
    model.executescript(f"{schema} {OLDER_SQL}; {NEWER_SQL}")
    volume = cluster.create_volume(schema)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(OLDER_SQL, mode=mode)
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 0")
        [write] = device.sync().conflicts
        device.execute(NEWER_SQL, mode="checked")
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 1")
        if action == "retry":
            capture_error(device.retry_write, write.transaction_id)
        device.sync()
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
        failed_writes = device.sync().conflicts
    rows = cluster.read_committed_rows(volume, QUERY)
    is_correct = rows == model.execute(QUERY).fetchall() and not failed_writes
    check_result(f"{name}, {mode}, {action}", is_correct, f"{rows!s:.80}, {failed_writes}")
exit_with_status()
