"""Input: a device with a 2 MiB cache pins the selected visit, and reads visit 777. Its own `strict`
write selects that visit. It reads more pages than its cache holds, and goes offline.
Expected: (L2, K163) the pinned query returns its row.
Fault: NotResident. A page that was resident before the pin needed it is evicted.
"""

from support import Cluster, build_visits, capture_error, check_result, exit_with_status

SELECTION_SQL = "CREATE TABLE selection(visit_id); INSERT INTO selection VALUES (5)"
QUERY = "SELECT id, note FROM visit WHERE id = (SELECT visit_id FROM selection)"
cluster = Cluster()
for name, has_sync in (("control: sync after the write", True), ("no sync", False)):
    volume = cluster.create_volume(build_visits(20000) + SELECTION_SQL)
    device = cluster.open_replica(volume, cache_bytes=2 << 20)
    device.pin_query("selected", QUERY)
    device.sync()
    device.query("SELECT note FROM visit WHERE id = 777")
    device.execute("UPDATE selection SET visit_id = 777", mode="strict")
    if has_sync:
        device.sync()
    for first_id in range(1000, 20000, 200):
        device.query("SELECT note FROM visit WHERE id >= ? LIMIT 200", (first_id,))
    device.set_offline(True)
    result, error = capture_error(device.query, QUERY)
    check_result(name, result and result.rows[0][0] == 777, error or result.rows[0][0])
exit_with_status()
