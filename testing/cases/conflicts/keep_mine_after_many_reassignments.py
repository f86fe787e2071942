"""Input: a device queues an edit of the last row of each of three tables. Another device replaces
those rows by equal ones with the same rowids, and reassigns 99 further rowids in each table.
Expected: (P8.2, W19) each conflict lists its row as replaced. An application that keeps `mine`
for all other rows changes no new row.
Fault: a conflict reports only 256 reassignments, so `mine` edits the new row of one table.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

TABLES = ("job", "note", "part")
TABLE_SQL = "CREATE TABLE {0}(id INTEGER PRIMARY KEY, status); INSERT INTO {0} VALUES (1, 'open');"
REASSIGN_SQL = """DELETE FROM {0} WHERE id = (SELECT max(id) FROM {0});
    INSERT INTO {0}(status) VALUES ('open'), ('open');"""
cluster = Cluster()
for name, commit_count in (("control: 30 reassignments", 10), ("300 reassignments", 100)):
    volume = cluster.create_volume("".join(map(TABLE_SQL.format, TABLES)))
    devices = {table: cluster.open_resident_replica(volume) for table in TABLES}
    for table, device in devices.items():
        device.set_offline(True)
        device.execute(f"UPDATE {table} SET status = 'done' WHERE id = 1")
    other_device = cluster.open_resident_replica(volume)
    for _ in range(commit_count):
        other_device.execute("".join(map(REASSIGN_SQL.format, TABLES)), mode="strict")
    for table, device in devices.items():
        is_refused = bool(upload_outbox(device))
        for conflict in device.list_conflicts():
            is_replaced = any(row.is_replaced for row in conflict.rows)
            capture_error(device.resolve_conflict, conflict, "theirs" if is_replaced else "mine")
        device.sync()
        rows = cluster.read_committed_rows(volume, f"SELECT status FROM {table} WHERE id = 1")
        check_result(f"{name}, {table}", rows == [("open",)], f"{is_refused=}, {rows=}")
exit_with_status()
