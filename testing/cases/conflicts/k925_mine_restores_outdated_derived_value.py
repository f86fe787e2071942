"""Input: a device inserts an event of 9, which is refused for a second statement. It inserts a newer event of 5, which
commits. It then keeps mine. Each schema of TRIGGERS derives `job.summary` from all events, in any order.
Expected: the summary is that of both events in plain SQLite (rust-client.md: a derived value is not restored).
Fault: the resolution adds an UPDATE that stores the summary of the newer event alone.
"""

import itertools
import sqlite3

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, summary);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, is_open, is_used);
    CREATE TABLE event(id INTEGER PRIMARY KEY, job_id INT, amount INT);
    CREATE TABLE stock(id INTEGER PRIMARY KEY, total INT);
    INSERT INTO job VALUES (1, 0);
    INSERT INTO stock VALUES (1, 0);
    INSERT INTO gate VALUES (1, 1, 0);"""
EVENT_SQL = "CREATE TRIGGER on_event AFTER INSERT ON event BEGIN {}; END;"
CHAIN_SQL = (
    EVENT_SQL.format("UPDATE stock SET total = total + new.amount")
    + "CREATE TRIGGER on_stock AFTER UPDATE ON stock BEGIN UPDATE job SET summary = {}; END;"
)
TRIGGERS = {
    "control: max()": EVENT_SQL.format("UPDATE job SET summary = max(summary, new.amount)"),
    "maximum by WHERE": EVENT_SQL.format(
        "UPDATE job SET summary = new.amount WHERE id = new.job_id AND summary < new.amount"
    ),
    "maximum by upsert": EVENT_SQL.format(
        "INSERT INTO job VALUES (new.job_id, new.amount) ON CONFLICT DO "
        "UPDATE SET summary = excluded.summary WHERE excluded.summary > summary"
    ),
    "copy of a counter": CHAIN_SQL.format("new.total"),
    "threshold of a counter": CHAIN_SQL.format("iif(new.total > 10, 'over budget', 'in budget')"),
    "sum in a second trigger": CHAIN_SQL.format("(SELECT sum(amount) FROM event)"),
    "lookup of a counter": EVENT_SQL.format(
        "UPDATE stock SET total = total + new.amount; "
        "UPDATE job SET summary = (SELECT total FROM stock)"
    ),
    "sum by UPDATE FROM": EVENT_SQL.format(
        "UPDATE job SET summary = sums.summary "
        "FROM (SELECT sum(amount) AS summary FROM event) AS sums"
    ),
    "state by EXISTS": EVENT_SQL.format(
        "UPDATE job SET summary = 'partly paid' WHERE (SELECT sum(amount) FROM event) < 14; "
        "UPDATE job SET summary = 'paid' WHERE (SELECT sum(amount) FROM event) >= 14"
    ),
}
OLDER_SQL = (
    "UPDATE gate SET is_used = 1 WHERE id = 1 AND is_open; INSERT INTO event VALUES (NULL, 1, 9)"
)
NEWER_SQL = "INSERT INTO event VALUES (NULL, 1, 5)"
QUERY = "SELECT summary, (SELECT sum(amount) FROM event) FROM job"

cluster = Cluster("--shards", 1)
for name, mode in itertools.product(TRIGGERS, ("checked", "script")):
    schema = SETUP_SQL + TRIGGERS[name]
    model = sqlite3.connect(":memory:")
    model.executescript(f"{schema} {OLDER_SQL}; {NEWER_SQL}")
    volume = cluster.create_volume(schema)
    with cluster.open_resident_replica(volume) as device:
        device.queue_script(OLDER_SQL, mode=mode)
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 0")
        assert device.sync().conflicts
        device.execute(NEWER_SQL, mode="checked")
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 1")
        device.sync()
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
        failed_writes = device.sync().conflicts
    rows, expected = cluster.read_committed_rows(volume, QUERY), model.execute(QUERY).fetchall()
    is_correct = rows == expected and not failed_writes
    check_result(f"{name}, {mode}", is_correct, f"{rows}, expected {expected}, {failed_writes}")
exit_with_status()
