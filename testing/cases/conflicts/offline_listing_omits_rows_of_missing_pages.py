"""Input: a queued write reads visit 900 and edits visit 1. Another device changes both. The first
device syncs, reads only visit 1, goes offline and lists its conflicts.
Expected: (W19) the read row is listed, or a row without a key stands for it, or the call fails.
Fault: the conflict has only the assigned row, as if nothing else differed.
"""

from support import Cluster, build_visits, capture_error, check_result, exit_with_status

WRITE_SQL = "SELECT counter FROM visit WHERE id = 900; UPDATE visit SET counter = 1 WHERE id = 1"
RECENT_QUERY_COUNT = 30
cluster = Cluster()
for name, is_offline in (("control: online", False), ("offline", True)):
    volume = cluster.create_volume(build_visits(1000))
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    replica.execute(WRITE_SQL)
    other_replica = cluster.open_replica(volume)
    replica.set_offline(False)
    # Each sync fetches the pages of recent queries, until others have taken their place.
    for index in range(RECENT_QUERY_COUNT):
        other_replica.execute("UPDATE visit SET counter = counter + 2 WHERE id IN (1, 900)")
        replica.sync()
        replica.query(f"SELECT counter AS column_{index} FROM visit WHERE id = 1")
    replica.set_offline(is_offline)
    conflicts, error = capture_error(replica.list_conflicts)
    causes = [row.cause for conflict in conflicts or [] for row in conflict.rows]
    check_result(name, error or causes == ["assigned", "read"], f"{causes}, error {error!r}")
exit_with_status()
