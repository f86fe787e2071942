"""Input: a device queues an edit, a rename of its table or column, and an increment of the edited
value under the new name. The edit is refused.
Expected: (P7) the increment is not applied without the edit, and all three commit after a retry.
Fault: the increment commits on the value from before the edit.
"""

import itertools

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE part(id INTEGER PRIMARY KEY, stock); INSERT INTO part VALUES (1, 6);
CREATE TABLE gate AS SELECT 1 AS is_open"""
MIGRATIONS = [
    ("control: ", "ALTER TABLE part ADD COLUMN label", "part", "stock"),
    ("", "ALTER TABLE part RENAME TO item", "item", "stock"),
    ("", "ALTER TABLE main.PART RENAME COLUMN stock TO amount", "part", "amount"),
    ("", 'alter table "part" rename stock to Stock', "part", "stock"),
    ("", "ALTER TABLE part RENAME TO old; ALTER TABLE old RENAME TO item", "item", "stock"),
]
cluster = Cluster()

for mode, (prefix, migration, table, column) in itertools.product(
    ["checked", "script"], MIGRATIONS
):
    volume = cluster.create_volume(SETUP_SQL)
    office, device = cluster.open_replica(volume), cluster.open_resident_replica(volume)
    device.set_offline(True)
    edit = device.execute("UPDATE part SET stock = 11; SELECT is_open FROM gate")
    device.execute(migration)
    device.execute(f"UPDATE {table} SET {column} = {column} + 1", mode=mode)
    office.execute("UPDATE gate SET is_open = 0")
    upload_outbox(device)
    office.sync()
    [(current_table,)] = office.query("SELECT name FROM sqlite_schema WHERE name != 'gate'").rows
    stock = office.query(f"SELECT * FROM {current_table}").rows[0][1]
    check_result(f"{prefix}{mode}, {migration}: the increment waits", stock == 6, stock)
    office.execute("UPDATE gate SET is_open = 1")
    device.retry_write(edit.transaction_id)
    upload_outbox(device)
    rows = cluster.read_committed_rows(volume, f"SELECT {column} FROM {table}")
    check_result(f"{mode}, {migration}: the retry releases it", rows == [(12,)], rows)
exit_with_status()
