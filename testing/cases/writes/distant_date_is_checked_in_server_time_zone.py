"""Input: the nodes run in UTC, and the devices in UTC-8. A `checked` DB-API transaction finds no visit on a local date in
30 days, and books one. Another device has booked one at 17:00 on that date. The only existing visit is today, or
(control) years ago.
Expected: ConflictError, because the read's result has changed in the device's time zone (C18, W5, W15, P8.1).
Without the other booking, the transaction commits.
bb9feb3: both bookings commit. The read token has only the current offset, which covers two days, and the node uses its own
time zone beyond them.
"""

import os
import time

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

START_TIME = time.strftime("%Y-%m-%d 01:00", time.gmtime(time.time() + 30 * 86400))
QUERY = f"SELECT id FROM visit WHERE date(start, 'localtime') = date('{START_TIME}', '-8 hours')"
BOOKING_SQL = f"INSERT INTO visit(start) VALUES ('{START_TIME}')"

os.environ["TZ"] = "UTC0"
cluster = Cluster()
os.environ["TZ"] = "PST8"
time.tzset()
for name, start, has_concurrent_write in (
    ("control, no concurrent write", "datetime('now')", False),
    ("control, a visit years ago", "'2020-01-01'", True),
    ("a visit today", "datetime('now')", True),
):
    volume = cluster.create_volume(
        f"CREATE TABLE visit(id INTEGER PRIMARY KEY, start); INSERT INTO visit VALUES (1, {start})"
    )
    connection = lazypage.connect(volume, cluster.create_path(), mode="checked")
    assert connection.execute(QUERY).fetchall() == []
    if has_concurrent_write:
        cluster.open_replica(volume).execute(BOOKING_SQL)
    connection.execute(BOOKING_SQL)
    _, error = capture_error(connection.commit)
    visit_count = len(cluster.read_committed_rows(volume, QUERY))
    is_expected_outcome = (
        isinstance(error, lazypage.ConflictError) if has_concurrent_write else error is None
    )
    check_result(
        name,
        is_expected_outcome and visit_count == 1,
        f"{type(error).__name__}, {visit_count} visits",
    )
exit_with_status()
