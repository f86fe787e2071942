"""Input: a device pins a query, and reads `PRAGMA schema_version`. No schema change is made. It
then writes based on that read.
Expected: the version that plain SQLite reads in the snapshot (P3.1), and no conflict (W5).
bb9feb3: the device reads a private counter, which grows whenever its caches are dropped. The server
has another value, so each write that is based on the read is refused.
"""

from support import Cluster, build_visits, capture_error, check_result, exit_with_status

QUERY = "PRAGMA schema_version"

cluster = Cluster()
for name, has_pin in {"control: without a pin": False, "after a pin": True}.items():
    volume = cluster.create_volume(build_visits(3000))
    expected_rows = cluster.read_exported_rows(volume, QUERY)
    device = cluster.open_replica(volume)
    device.query(QUERY)
    if has_pin:
        device.pin_query("visit", "SELECT * FROM visit WHERE id = 5")
        device.sync()
        device.query("SELECT * FROM visit WHERE id = 900")
    read = device.query(QUERY)
    check_result(f"{name}, read", read.rows == expected_rows, (read.rows, expected_rows))
    sql = "UPDATE visit SET counter = 1 WHERE id = 5"
    _, error = capture_error(device.execute, sql, mode="checked", based_on=read.read_token)
    check_result(f"{name}, write", not error, error)
exit_with_status()
