"""Input: an offline device edits job 2. Another device reuses its rowid, and then stores the original
row under that id again, through the extension.
Expected: (P8.2, K398) the edit is refused, since no commit shows that the new row is the old one. The
conflict lists the row as replaced, and `mine` applies the edit to it.
"""

from support import Cluster, check_result, connect_extension, exit_with_status, upload_outbox

SETUP_SQL = "CREATE TABLE job(name, status); INSERT INTO job VALUES ('a', 'open'), ('b', 'open')"
DELETE_SQL = "DELETE FROM job WHERE rowid = 2"
cluster = Cluster("--shards", 1)
for name in ("control: strict", "extension"):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE name = 'b'")
    other_device = cluster.open_replica(volume)
    other_device.execute(f"{DELETE_SQL}; INSERT INTO job VALUES ('c', 'open')", mode="strict")
    for sql in (DELETE_SQL, "INSERT INTO job(rowid, name, status) VALUES (2, 'b', 'open')"):
        if name == "extension":
            connect_extension(volume, cluster.create_path()).execute(sql)
        else:
            other_device.execute(sql, mode="strict")
    assert upload_outbox(device)
    (conflict,) = device.list_conflicts()
    check_result(
        f"{name}: listed", [row.is_replaced for row in conflict.rows] == [True], conflict.rows
    )
    device.resolve_conflict(conflict, "mine")
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM job WHERE status = 'done'")
    check_result(f"{name}: mine", rows == [("b",)] and not refusals, (rows, refusals))
exit_with_status()
