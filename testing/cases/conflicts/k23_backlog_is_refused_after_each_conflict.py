"""Input: a device queues 40 `checked` writes, each of which edits its own visit and one shared row.
Before each of its syncs, another device edits the next of those visits. The first keeps `mine`.
Expected: (B6, K23) the count of refused attempts is linear in the length of the backlog.
Fault: each resolution sends the whole backlog again, and the servers record 820 refusals.
"""

from support import Cluster, build_visits, check_result, exit_with_status

WRITE_COUNT = 40
cluster = Cluster()
for name, conflict_count in (("control: one conflict", 1), ("a conflict per write", WRITE_COUNT)):
    volume = cluster.create_volume(build_visits(100))
    device_a, device_b = cluster.open_resident_replica(volume), cluster.open_replica(volume)
    device_a.set_offline(True)
    for visit_id in range(1, WRITE_COUNT + 1):
        device_a.execute("UPDATE visit SET counter = counter + 1 WHERE id IN (?, 100)", (visit_id,))
    refused_ids: set[str] = set()
    for visit_id in range(1, conflict_count + 1):
        device_b.execute("UPDATE visit SET counter = -5 WHERE id = ?", (visit_id,), mode="script")
        device_a.set_offline(False)
        refused_ids.update(write.transaction_id for write in device_a.sync().conflicts)
        conflict = device_a.list_conflicts()[0]
        device_a.set_offline(True)
        device_a.resolve_conflict(conflict, "mine")
    device_a.set_offline(False)
    assert not device_a.sync().conflicts
    rows = cluster.read_committed_rows(volume, "SELECT counter FROM visit WHERE id = 100")
    assert rows == [(WRITE_COUNT,)], rows
    check_result(name, len(refused_ids) <= 4 * WRITE_COUNT, f"{len(refused_ids)} refusals")
exit_with_status()
