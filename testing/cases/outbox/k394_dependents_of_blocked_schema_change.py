"""Input: a device without the schema's pages queues an insert of a duplicate key, a schema change, a write that uses
that change, and an update of an unrelated table. The office deletes the duplicate, and the device forces each write.
Expected (W14): the first sync commits only the update. Afterwards the rows are those of all writes in their order.
Fault: the update is blocked, or the user of the schema change commits without it.
"""

import sqlite3

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(code UNIQUE); CREATE TABLE log(message); CREATE TABLE copy(message);
    CREATE TABLE setting(id INTEGER PRIMARY KEY, value); INSERT INTO setting VALUES (1, 'old');"""
SCENARIOS = {
    "CREATE TRIGGER t AFTER INSERT ON log BEGIN INSERT INTO copy SELECT code FROM job; END": (
        "INSERT INTO log VALUES ('a')"
    ),
    "ALTER TABLE log ADD level DEFAULT 3": "INSERT INTO log(message) VALUES ('a')",
    "CREATE TABLE other(value)": "INSERT INTO other VALUES ('a')",
}
QUERY = "SELECT * FROM job, log, setting LEFT JOIN copy"

cluster = Cluster("--shards", 1)
for definition, dependent in SCENARIOS.items():
    writes = ["INSERT INTO job VALUES (5)", definition, dependent]
    writes.append("UPDATE setting SET value = 'new' WHERE id = 1")
    volume = cluster.create_volume(f"{SETUP_SQL} INSERT INTO job VALUES (5)")
    with cluster.open_replica(volume) as replica:
        for sql in writes:
            replica.queue_script(sql)
        failed_writes = replica.sync().conflicts
        states = [write.state for write in failed_writes]
        check_result(definition, states == ["refused", "blocked", "blocked"], states)
        cluster.client.execute_remote(volume, "DELETE FROM job")
        for write in failed_writes:
            replica.force_write(write.transaction_id)
        assert not replica.sync().conflicts
    model = sqlite3.connect(":memory:")
    model.executescript(SETUP_SQL + ";".join(writes))
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result("the order", rows == model.execute(QUERY).fetchall(), rows)
exit_with_status()
