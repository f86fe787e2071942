"""Input: on a 512 kbit/s link, device_a runs one `strict` UPDATE of 1,000 rows with `retry`. Its upload takes
about 4 s. device_b commits another row once a second, or (control) only before that call.
Expected: the write commits (W24: "a write runs until it commits, Strict in a fair queue"; B6).
bb9feb3: the call does not return. Each reservation lasts 2 s and is not renewed, even with an `admin` token,
so every attempt loses, is uploaded again, and delays device_b.
"""

import time

import lazypage
from support import Cluster, Relay, build_visits, check_result, exit_with_status, start_call

TIMEOUT = 60
cluster = Cluster()
relay = Relay(cluster)
for name, has_other_writer in (
    ("control: one earlier commit", False),
    ("one commit per second", True),
):
    relay.reset_faults()
    volume = cluster.create_volume(build_visits(2000))
    device_a = cluster.open_resident_replica(volume, lazypage.Client(relay.write_config()))
    device_b = cluster.open_replica(volume)
    increment = "UPDATE visit SET counter = counter + 1 WHERE id = 2000"
    device_b.execute(increment, mode="script")
    relay.bytes_per_second, start_time = 64_000, time.monotonic()
    sql = "UPDATE visit SET note = hex(randomblob(200)) WHERE id <= 1000"
    call = start_call(device_a.execute, sql, mode="strict", retry=True)
    while not call.done() and time.monotonic() - start_time < TIMEOUT:
        time.sleep(1)
        if has_other_writer:
            device_b.execute(increment, mode="script")
    summary = f"returned: {call.done()}, {time.monotonic() - start_time:.0f} s, {relay.byte_counts['up']} bytes sent"
    result, error = call.result() if call.done() else (None, None)
    check_result(name, result and result.status == "committed", f"{summary}, error {error!r}")
exit_with_status()
