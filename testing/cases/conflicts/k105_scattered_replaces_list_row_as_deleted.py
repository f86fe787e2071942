"""Input: a device queues an edit of visit 150. Another device edits that visit too, and replaces 40
scattered other rows in separate commits. The first device keeps `mine`.
Expected: (W19, K105) the row is listed as changed, and the edit commits.
Fault: merged ranges of reused rowids include the row. It is listed as deleted, and `mine` fails.
"""

from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    exit_with_status,
    upload_outbox,
)

cluster = Cluster()
for name, concurrent_sql in (
    ("control: UPDATE", "UPDATE visit SET note = 'new' WHERE id = ?"),
    ("REPLACE", "REPLACE INTO visit(id, note) VALUES (?, 'new')"),
):
    volume = cluster.create_volume(build_visits(1000))
    device_a, device_b = cluster.open_resident_replica(volume), cluster.open_replica(volume)
    device_a.set_offline(True)
    device_a.execute("UPDATE visit SET counter = 1 WHERE id = 150")
    for visit_id in (148, 152, *range(200, 960, 20)):
        device_b.execute(concurrent_sql, (visit_id,))
    device_b.execute("UPDATE visit SET counter = 2 WHERE id = 150")
    upload_outbox(device_a)
    (conflict,) = device_a.list_conflicts()
    is_deleted = any(row.is_deleted_by_them for row in conflict.rows)
    _, error = capture_error(device_a.resolve_conflict, conflict, "mine")
    device_a.sync()
    rows = cluster.read_committed_rows(volume, "SELECT counter FROM visit WHERE id = 150")
    check_result(name, rows == [(1,)] and not is_deleted, f"{is_deleted=}, {rows=}, {error=}")
exit_with_status()
