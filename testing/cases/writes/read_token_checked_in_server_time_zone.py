"""Input: the nodes run in UTC, and the devices in UTC-8. A device finds no visit on a local date, using
the `localtime` modifier, and books one based on that read token. Another device has meanwhile booked a
visit on that date, at 17:00 local time, which is the next day in UTC.
Expected: Conflict, because the read's result has changed in the device's time zone (W5, W15, P8.1).
Without the other device's booking, the write commits (control).
bb9feb3: both bookings commit. The query met no row, so its token has no time zone, and the node
evaluates it in its own.
"""

import os
import time

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

QUERY = "SELECT id FROM visit WHERE technician = 7 AND date(start, 'localtime') = '2027-03-01'"
BOOKING_SQL = "INSERT INTO visit(technician, start) VALUES (7, '2027-03-02 01:00')"

os.environ["TZ"] = "UTC0"
cluster = Cluster()
os.environ["TZ"] = "PST8"
time.tzset()
for name, technician, is_read_changed in (
    ("control, an earlier visit exists, unchanged read", 7, False),
    ("control, no earlier visit, unchanged read", 8, False),
    ("control, an earlier visit exists", 7, True),
    ("no earlier visit", 8, True),
):
    for mode in ("checked", "script"):
        volume = cluster.create_volume(
            f"""CREATE TABLE visit(id INTEGER PRIMARY KEY, technician, start);
            INSERT INTO visit VALUES (1, {technician}, '2020-01-01 12:00');"""
        )
        device_a, device_b = (cluster.open_resident_replica(volume) for _ in range(2))
        screen = device_a.query(QUERY)
        assert screen.rows == []
        if is_read_changed:
            device_b.execute(BOOKING_SQL)
        _, error = capture_error(
            device_a.execute, BOOKING_SQL, mode=mode, based_on=screen.read_token
        )
        visit_count = len(cluster.read_committed_rows(volume, QUERY))
        is_correct = isinstance(error, lazypage.Error) == is_read_changed and visit_count == 1
        check_result(f"{name}, {mode}", is_correct, f"{type(error).__name__}, {visit_count} visits")
exit_with_status()
