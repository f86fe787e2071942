"""K323.
Input: an offline device edits job 2. Another device deletes that job and inserts an equal one. Its
transaction then rolls back a later savepoint, or a later commit saves the new row with REPLACE.
Expected: a conflict, "even with equal values" (docs/reference/write-modes.md).
Fault: the edit commits on the new job.
Control: the reuse alone.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status); CREATE TABLE note(text);
    INSERT INTO job VALUES (1, 'open'), (2, 'open');"""
REUSE_SQL = "DELETE FROM job WHERE id = 2; INSERT INTO job(status) VALUES ('open')"
ROLLBACK_SQL = (
    "SAVEPOINT attempt; INSERT INTO note VALUES (1); ROLLBACK TO attempt; RELEASE attempt"
)


def check_edit(name: str, *concurrent_writes: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 2")
    for sql in concurrent_writes:
        cluster.open_replica(volume).execute(sql, mode="strict")
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 2")
    check_result(name, rows == [("open",)], f"{rows=}, {refusals=}")


cluster = Cluster("--shards", 1)
check_edit("control: the reuse alone", REUSE_SQL)
check_edit("a later savepoint is rolled back", f"{REUSE_SQL}; {ROLLBACK_SQL}")
check_edit("the new row is replaced", REUSE_SQL, "REPLACE INTO job VALUES (2, 'open')")
exit_with_status()
