"""K11.
Input: a device has read all rows of `part`, but not its unique index. Offline, it inserts the
serial of the last row, and reads that row again.
Expected: (B9, L1) the insert or the read fails. No read shows two rows with one serial.
Fault: the search for the duplicate ends before that row, and the read shows both.
"""

from support import Cluster, build_series, capture_error, check_result, exit_with_status

cluster = Cluster("--shards", 1)
for name, row_count in (("control: a small table", 100), ("a large table", 2000)):
    volume = cluster.create_volume(
        f"""CREATE TABLE part(id INTEGER PRIMARY KEY, serial UNIQUE, detail);
        {build_series(row_count)} INSERT INTO part SELECT n, n, zeroblob(3000) FROM series;"""
    )
    device, query = cluster.open_replica(volume), f"SELECT serial FROM part WHERE id >= {row_count}"
    device.query("SELECT sum(length(detail)) FROM part")
    device.set_offline(True)
    capture_error(device.execute, "INSERT INTO part(serial) VALUES (?)", (row_count,))
    result, error = capture_error(device.query, query)
    check_result(name, error or result.rows == [(row_count,)], error or result.rows)
exit_with_status()
