"""K33.
Input: a device pins one owner's rows. Offline, it inserts a row with a new key whose index page is not
on the device, by an upsert or (control) by a plain INSERT.
Expected: the pinned query shows the row at once (L3).
bb9feb3: after the upsert, the query fails with `NotResident`.
"""

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, owner INT);
    CREATE INDEX part_by_owner ON part(owner);
    {build_series(100_000)} INSERT INTO part SELECT n, printf('%0100d', 2 * n), n FROM series;"""
QUERY = "SELECT serial FROM part WHERE owner = 1"
INSERT = "INSERT INTO part(serial, owner) VALUES (printf('%0100d', 100001), 1)"

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(SETUP_SQL)
for name, sql in (
    ("control: INSERT", INSERT),
    ("upsert", f"{INSERT} ON CONFLICT DO UPDATE SET owner = 1"),
):
    device = cluster.open_replica(volume)
    device.pin_query("parts", QUERY)
    device.sync()
    device.set_offline(True)
    device.execute(sql)
    result, error = capture_error(device.query, QUERY)
    check_result(name, not error and len(result.rows) == 2, error or len(result.rows))
exit_with_status()
