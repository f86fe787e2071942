"""Input: a device with an 8 MiB cache pins one row. It alternates between reading other rows and
making a `strict` write, which syncs implicitly.
Expected: its directory stays below 12 MiB, since only pinned pages are exempt from the limit (R14).
Fault: each page that the last two syncs have declared or received raises the limit (K163).
"""

from support import Cluster, build_visits, check_result, exit_with_status

CACHE_BYTES = 8 << 20

cluster = Cluster()
volume = cluster.create_volume(build_visits(120_000))
for name, has_pin in (("control: no pin", False), ("one pinned row", True)):
    directory = cluster.create_path()
    device = cluster.client.open_replica(volume, directory, cache_bytes=CACHE_BYTES)
    if has_pin:
        device.pin_query("first", "SELECT * FROM visit WHERE id = 1")
    device.sync()
    sizes = []
    for first_id in range(0, 120_000, 1500):
        device.query("SELECT note FROM visit WHERE id >= ? LIMIT 1500", (first_id,))
        if first_id % 7500 == 0:
            device.execute("UPDATE visit SET counter = counter + 1 WHERE id = 1", mode="strict")
            sizes.append(sum(path.stat().st_size for path in directory.rglob("*")))
    check_result(name, max(sizes) < 1.5 * CACHE_BYTES, f"{[size >> 20 for size in sizes]} MiB")
exit_with_status()
