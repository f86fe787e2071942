"""Input: a device with a `write` token runs a `strict` write with `retry` that computes for longer than
a reservation lasts. Another device commits during its first four attempts.
Expected: (W24) the write commits once the other device stops.
Fault: after three slow attempts it is sent as a script, and refused for `max_cpu_time`.
"""

import time

import lazypage
from support import (
    Cluster,
    build_series,
    check_result,
    create_token,
    exit_with_status,
    start_call,
    wait_until,
)

SQL = build_series(25_000_000) + " UPDATE job SET total = total + (SELECT max(n) > 0 FROM series)"

cluster = Cluster("--shards", 1)
volume = cluster.create_volume("CREATE TABLE job AS SELECT 0 AS total, 0 AS counter")
device = cluster.open_resident_replica(volume, lazypage.Client(token=create_token(volume, "write")))
other_device, contention_seconds = cluster.open_replica(volume), 0.0
for name, expected_total in (("control: no other writer", 1), ("another writer", 2)):
    start_time = time.monotonic()
    call = start_call(device.execute, SQL, mode="strict", retry=True)
    while not wait_until(call.done, 0.3) and time.monotonic() - start_time < contention_seconds:
        other_device.execute("UPDATE job SET counter = counter + 1", mode="script")
    _, error = call.result()
    contention_seconds = 4.5 * (time.monotonic() - start_time)
    rows = cluster.read_committed_rows(volume, "SELECT total FROM job")
    check_result(name, rows == [(expected_total,)], f"{rows}, {error!r}")
exit_with_status()
