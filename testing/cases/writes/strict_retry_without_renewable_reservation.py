"""Input: on a 512 kbit/s link, a device with a `write` token runs a `strict` UPDATE with `retry`,
whose upload takes about 4 s. Another device commits until that call returns.
Expected: the write commits once (W24).
Fault: the call never returns, because each reservation ends before the upload.
"""

import time

import lazypage
from support import (
    Cluster,
    Relay,
    build_visits,
    check_result,
    create_token,
    exit_with_status,
    start_call,
)

TIMEOUT = 120
OTHER_SQL = "UPDATE visit SET counter = counter + 1 WHERE id = 2000"
SQL = "UPDATE visit SET note = hex(randomblob(200)), counter = counter + 1 WHERE id <= 1000"
QUERY = "SELECT sum(counter) FROM visit WHERE id <= 1000"

cluster = Cluster()
relay = Relay(cluster)
volume = cluster.create_volume(build_visits(2000))
client = lazypage.Client(relay.write_config(), token=create_token(volume, "write"))
device, other_device = cluster.open_resident_replica(volume, client), cluster.open_replica(volume)
((initial_sum,),) = device.query(QUERY).rows
other_device.execute(OTHER_SQL, mode="script")
relay.bytes_per_second, deadline = 64_000, time.monotonic() + TIMEOUT
call = start_call(device.execute, SQL, mode="strict", retry=True)
while not call.done() and time.monotonic() < deadline:
    time.sleep(0.5)
    other_device.execute(OTHER_SQL, mode="script")
result, error = call.result() if call.done() else (None, "no result")
rows = cluster.read_committed_rows(volume, QUERY)
check_result("a write token", result and rows == [(initial_sum + 1000,)], f"{rows}, {error!r}")
exit_with_status()
