"""Input: an offline device edits job 1. Another device deletes jobs 1 and 2, and inserts two equal
ones. In a second `strict` write it deletes job 2 and inserts another job.
Expected: the edit is refused, as it is without the second write (P8.2, K13, write-modes.md).
Fault: it commits on the new job 1. apply_commit in core/src/script/rowid_history.rs drops a whole
range of assignments if a later insert intersects it.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

INSERT_SQL = "INSERT INTO job(status) VALUES ('open'), ('open')"
SETUP_SQL = f"CREATE TABLE job(id INTEGER PRIMARY KEY, status); {INSERT_SQL}"
WRITES = [
    f"DELETE FROM job; {INSERT_SQL}, ('open')",
    "DELETE FROM job WHERE id >= 2; INSERT INTO job(status) VALUES ('new')",
]
cluster = Cluster()
for label, write_count in (("control: one reuse", 1), ("a second reuse of another row", 2)):
    volume = cluster.create_volume(SETUP_SQL)
    device, other_device = (cluster.open_resident_replica(volume) for _ in range(2))
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 1", mode="checked")
    for sql in WRITES[:write_count]:
        other_device.execute(sql)
    refusals = upload_outbox(device)
    check_result(label, refusals, cluster.read_committed_rows(volume, "SELECT * FROM job"))
exit_with_status()
