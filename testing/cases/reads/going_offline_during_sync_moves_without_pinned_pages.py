"""Input: device_a has pins of more than 512 pages, so a sync runs them on the device. device_b adds a row
to one of them. While device_a's sync runs the pins, another thread calls set_offline(True).
Expected: the pinned query is readable, on the old snapshot or on the new one (C2, C4, L2).
bb9feb3: the sync fails with Unavailable, but has moved the replica. The query gets NotResident.
"""

import time

from support import Cluster, build_visits, capture_error, check_result, exit_with_status, start_call

SLOW_QUERY = """SELECT count(*) FROM visit AS a, visit AS b
    WHERE a.id < 6000 AND b.id < 1000 AND a.note < b.note"""
QUERY = "SELECT * FROM visit WHERE owner = ?"
cluster = Cluster()


def check_pinned_query(name, is_interrupted):
    volume = cluster.create_volume(build_visits(20000))
    device_a = cluster.open_replica(volume)
    device_a.pin_query("a report", SLOW_QUERY)
    device_a.pin_query("my visits", QUERY, (5,))
    for index in range(24):  # These replace the pins among the recent queries.
        device_a.query(f"SELECT note FROM visit WHERE id = {index}")
    start_time = time.monotonic()
    device_a.sync()
    sync_duration = time.monotonic() - start_time
    cluster.open_replica(volume).execute("UPDATE visit SET owner = 5 WHERE id = 17777")
    sync_future = start_call(device_a.sync)
    time.sleep(sync_duration / 4) if is_interrupted else sync_future.result()
    device_a.set_offline(True)
    sync_error = sync_future.result()[1]
    result, error = capture_error(device_a.query, QUERY, (5,))
    actual = (
        f"sync error {sync_error}, LSN {device_a.get_status().lsn}, {error or len(result.rows)}"
    )
    check_result(name, not error, actual)


check_pinned_query("control: offline after the sync", False)
check_pinned_query("offline during the sync", True)
exit_with_status()
