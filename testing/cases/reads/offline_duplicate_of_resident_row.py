"""Input: a device has read the last rows of `part`, but not its unique index. Offline, it gives another
row the serial of the last one, and reads those rows again.
Expected: (B9, L1, K11) the write fails as with all pages. One without a duplicate shows at once (L3).
Fault: the read shows two rows with one serial.
"""

from support import Cluster, build_series, capture_error, check_result, exit_with_status

cluster = Cluster("--shards", 1)
for row_count in (100, 2000):
    volume = cluster.create_volume(
        f"""CREATE TABLE part(id INTEGER PRIMARY KEY, serial UNIQUE, detail);
        {build_series(row_count)} INSERT INTO part SELECT n, {row_count} - n, zeroblob(3000) FROM series;"""
    )
    query = f"SELECT serial FROM part WHERE id >= {row_count - 1}"
    condition = f"WHERE id = {row_count - 1}"
    for sql, expected in (
        ("INSERT INTO part(serial) VALUES (0)", (True, [1, 0])),
        (f"UPDATE part SET serial = 0 {condition}", (True, [1, 0])),
        (f"UPDATE part SET serial = 1 {condition}", (False, [1, 0])),
        (f"UPDATE part SET serial = -1 {condition}", (False, [-1, 0])),
        (f"UPDATE part SET id = id + 2 {condition}", (False, [0, 1])),
    ):
        with cluster.open_replica(volume) as device:
            device.query(query)
            device.set_offline(True)
            _, error = capture_error(device.execute, sql)
            actual = ("UNIQUE" in str(error), [serial for (serial,) in device.query(query).rows])
            check_result(f"{row_count} rows, {sql}", actual == expected, (actual, error))
exit_with_status()
