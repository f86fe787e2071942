"""K359.
Input: a queued `script` INSERT gives its rows random keys. A trigger logs each key with the current
rate. The device queues an edit of the last row by its key, and another device changes the rate.
Expected: (W14, W15) both writes commit, since every row has the key that was shown. If the keys have
moved, an edit by a key or by its copy is refused.
Fault: with more than 64 rows, the edit is blocked as if its row had not been inserted.
"""

import itertools

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE task(key UNIQUE DEFAULT (hex(randomblob(16))), name);
    CREATE TABLE audit(key, name, rate); CREATE TABLE setting AS SELECT 1 AS rate;
    CREATE TRIGGER log_task AFTER INSERT ON task
    BEGIN INSERT INTO audit VALUES (new.key, 'task ' || new.key, (SELECT rate FROM setting)); END;
    CREATE TABLE template(name);"""
READ_SQL = "SELECT key, rowid, name FROM task ORDER BY rowid"
RATE_SQL = "UPDATE setting SET rate = 2"
SHIFT_SQL = "INSERT INTO template(rowid, name) VALUES (0, 'first')"
CHANGES = ((RATE_SQL, "task"), (SHIFT_SQL, "task"), (SHIFT_SQL, "audit"))

cluster = Cluster("--shards", 1)
for row_count, has_select, change in itertools.product((64, 65), (False, True), CHANGES):
    concurrent_sql, table = change
    values_sql = "VALUES " + ", ".join(f"('job {index}')" for index in range(row_count))
    volume = cluster.create_volume(f"{SETUP_SQL} INSERT INTO template {values_sql}")
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    source_sql = "SELECT name FROM template" if has_select else values_sql
    device.execute(f"INSERT INTO task(name) {source_sql}", mode="script")
    key = device.query(READ_SQL).rows[-1][:1]
    device.execute(f"UPDATE {table} SET name = 'done' WHERE key = ?", key, mode="script")
    shown_rows = device.query(READ_SQL).rows
    cluster.open_replica(volume).execute(concurrent_sql)
    is_refused = bool(upload_outbox(device))
    has_moved = cluster.read_committed_rows(volume, READ_SQL) != shown_rows
    check_result(
        f"{row_count} rows, {has_select=}, edit of {table}, {concurrent_sql}",
        is_refused == has_moved == (has_select and concurrent_sql == SHIFT_SQL),
        f"{is_refused=}, {has_moved=}",
    )
exit_with_status()
