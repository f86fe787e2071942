"""Input: offline, a device edits a status, and then queues a `script` write that derives a value from the current one,
with `json_set` or `max`. The edit is refused, and blocks the script. The device commits a newer `script` write of the
same kind, and keeps mine. The control uses an increment.
Expected: both scripts take effect, as in release 0.4.0. A blocked `script` write keeps an assignment that depends on
the cell's current value (journal/decisions/superseded-assignments.md).
Fault: a second run of the older statement changes nothing, so it counts as a superseded constant. It is dropped, and
the conflict does not show its value.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, checklist TEXT, pressure INT);
    INSERT INTO job VALUES (1, 'open', '{}', 1);"""
# The older assignment, the newer one, an expression, and its expected value.
SCENARIOS = {
    "control: increment": ("pressure = pressure + 8", "pressure = pressure + 3", "pressure", 12),
    "json_set": (
        "checklist = json_set(checklist, '$.valve', 1)",
        "checklist = json_set(checklist, '$.pump', 1)",
        "(checklist ->> 'valve') + (checklist ->> 'pump')",
        2,
    ),
    "max": ("pressure = max(pressure, 8)", "pressure = max(pressure, 3)", "pressure", 8),
}

cluster = Cluster("--shards", 1)
for name, (older_assignment, newer_assignment, expression, expected) in SCENARIOS.items():
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'started' WHERE id = 1", mode="checked")
    device.execute(
        f"UPDATE job SET status = 'done', {older_assignment} WHERE id = 1", mode="script"
    )
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    assert len(upload_outbox(device)) == 2
    device.execute(f"UPDATE job SET {newer_assignment} WHERE id = 1", mode="script")
    [conflict] = device.list_conflicts()
    device.resolve_conflict(conflict, "mine")
    assert not upload_outbox(device)
    [row] = cluster.read_committed_rows(volume, f"SELECT {expression}, * FROM job")
    check_result(name, row[0] == expected, row[1:])
exit_with_status()
