"""Input: a device queues an INSERT without a column list. A migration drops the table's last column, and adds another.
In the control, it only drops the column.
Expected: the write is refused, since it uses a dropped column (change-the-schema.md).
Fault: it commits, with the value of the dropped column in the new one.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE invoice(id INTEGER PRIMARY KEY, customer TEXT, is_urgent INT)"
DROP_SQL = "ALTER TABLE invoice DROP COLUMN is_urgent"
MIGRATIONS = {
    "control: a drop": DROP_SQL,
    "a drop and an addition": f"{DROP_SQL}; ALTER TABLE invoice ADD is_paid INT NOT NULL DEFAULT 0",
    "a rebuild": "CREATE TABLE next(id INTEGER PRIMARY KEY, customer TEXT, is_paid INT DEFAULT 0); "
    "INSERT INTO next(id, customer) SELECT id, customer FROM invoice; "
    "DROP TABLE invoice; ALTER TABLE next RENAME TO invoice",
}

cluster = Cluster("--shards", 1)
for name, migration in MIGRATIONS.items():
    writes = ["INSERT INTO invoice VALUES (7, 'Ada', 1)"]
    race = cluster.run_race(SETUP_SQL, writes, "SELECT * FROM invoice", migration)
    check_result(name, race.refusals and not race.committed_rows, race)
exit_with_status()
