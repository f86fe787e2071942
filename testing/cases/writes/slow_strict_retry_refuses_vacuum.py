"""Input: a device with a `write` token runs a `strict` write with `retry` that only a device can run. Its
upload outlasts each reservation. Another device commits during its first five attempts.
Expected: the write commits once (W24).
Fault: after three slow attempts it is sent as a script, which the server refuses.
"""

import lazypage
from support import (
    Cluster,
    Relay,
    build_visits,
    check_result,
    create_token,
    exit_with_status,
    start_call,
    wait_until,
)

# Less than the upload of one attempt, which has 1,000 notes of 200 random bytes.
ATTEMPT_BYTES = 200_000
OTHER_SQL = "UPDATE visit SET counter = counter + 1 WHERE id = 1001"
SQL = "UPDATE visit SET note = randomblob(200), counter = counter + 1 WHERE id <= 1000; VACUUM"

cluster = Cluster("--shards", 1)
relay = Relay(cluster)
volume = cluster.create_volume(build_visits(1001))
client = lazypage.Client(relay.write_config(), token=create_token(volume, "write"))
device, other_device = cluster.open_resident_replica(volume, client), cluster.open_replica(volume)
other_device.execute(OTHER_SQL, mode="script")
relay.bytes_per_second = 64_000
call = start_call(device.execute, SQL, mode="strict", retry=True)
while not wait_until(call.done, 0.3) and relay.byte_counts["up"] < 6 * ATTEMPT_BYTES:
    other_device.execute(OTHER_SQL, mode="script")
relay.bytes_per_second = None
result, error = call.result()
rows = cluster.read_committed_rows(volume, "SELECT sum(counter) FROM visit WHERE id <= 1000")
check_result("VACUUM", result and rows == [(1000,)], f"{rows}, {error!r}")
exit_with_status()
