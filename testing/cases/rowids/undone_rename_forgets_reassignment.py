"""Input: a device edits job 2. Another device deletes it, and inserts an equal job with its
rowid. A later write renames or drops the table, and rolls that back.
Expected: (P8.2, K412) the edit is refused.
Fault: it commits on the new job.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status); CREATE TABLE note(text);
    INSERT INTO job VALUES (1, 'open'), (2, 'open')"""
RENAME_SQL = "ALTER TABLE job RENAME TO old_job"

cluster = Cluster("--shards", 1)
for name, sql in [
    ("control", "SELECT 1"),
    ("rolled back", f"SAVEPOINT step; {RENAME_SQL}; ROLLBACK TO step; RELEASE step"),
    ("transaction rolled back", f"BEGIN; {RENAME_SQL}; ROLLBACK"),
    ("drop rolled back", "SAVEPOINT step; DROP TABLE job; ROLLBACK TO step; RELEASE step"),
]:
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as device, cluster.open_replica(volume) as other:
        device.set_offline(True)
        device.execute("UPDATE job SET status = 'done' WHERE id = 2", mode="checked")
        other.execute("DELETE FROM job WHERE id = 2", mode="strict")
        other.execute("INSERT INTO job(status) VALUES ('open')", mode="strict")
        other.execute(f"{sql}; INSERT INTO note VALUES (1)", mode="strict")
        refusals = upload_outbox(device)
    check_result(name, refusals, cluster.read_committed_rows(volume, "SELECT * FROM job"))
exit_with_status()
