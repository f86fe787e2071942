"""Input: a queued `script` INSERT gives its rows random keys. A trigger logs each key with the current
rate. The device queues an edit of the first row by its key, and another device changes the rate.
Expected: (W14, W15) both writes commit, since every row has the key that was shown.
Fault: with more than 64 rows, the edit is blocked as if its row had not been inserted.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE task(key UNIQUE DEFAULT (hex(randomblob(16))), name);
    CREATE TABLE audit(task_key, rate); CREATE TABLE setting AS SELECT 1 AS rate;
    CREATE TRIGGER log_task AFTER INSERT ON task
    BEGIN INSERT INTO audit VALUES (new.key, (SELECT rate FROM setting)); END;"""
READ_SQL = "SELECT key, rowid FROM task ORDER BY rowid"

cluster = Cluster("--shards", 1)
for name, row_count in (("control: 64 rows", 64), ("65 rows", 65)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    values_sql = ", ".join(["('inspect')"] * row_count)
    device.execute(f"INSERT INTO task(name) VALUES {values_sql}", mode="script")
    shown_rows = device.query(READ_SQL).rows
    device.execute("UPDATE task SET name = 'done' WHERE key = ?", shown_rows[0][:1], mode="script")
    cluster.open_replica(volume).execute("UPDATE setting SET rate = 2")
    refusals = upload_outbox(device)
    assert cluster.read_committed_rows(volume, READ_SQL) == shown_rows
    check_result(name, not refusals, refusals)
exit_with_status()
