"""Input: a device with a `write` token runs a `strict` write with `retry` that computes a value above the
servers' limit. Its upload outlasts each reservation. Another device commits during its first five attempts.
Expected: (W24, K357) the write commits once, and a repetition of its id returns that commit.
Fault: after three slow attempts it is sent as a script, and fails with `LimitExceeded`.
"""

import uuid

import lazypage
from support import (
    Cluster,
    Relay,
    build_visits,
    capture_error,
    check_result,
    create_token,
    exit_with_status,
    start_call,
    wait_until,
)

# Less than the upload of one attempt, which has 1,000 notes of 200 random bytes.
ATTEMPT_BYTES = 200_000
OTHER_SQL = "UPDATE visit SET counter = counter + 1 WHERE id = 1001"
SQL = """
    UPDATE visit SET note = randomblob(200), counter = counter + 1 WHERE id <= 1000;
    UPDATE visit SET note = length(hex(zeroblob(10000000))) WHERE id = 1"""
OPTIONS: dict[str, object] = {"mode": "strict", "retry": True}

cluster = Cluster("--shards", 1)
relay = Relay(cluster)
volume = cluster.create_volume(build_visits(1001))
client = lazypage.Client(relay.write_config(), token=create_token(volume, "write"))
device, other_device = cluster.open_resident_replica(volume, client), cluster.open_replica(volume)
_, error = capture_error(other_device.execute, SQL, mode="script")
check_result("control: as a script", error and error.kind == "LimitExceeded", repr(error))
# A write that commits before its third slow attempt keeps its id, and says nothing about the fault.
call_count, has_same_id = 0, True
while has_same_id and call_count < 5:
    call_count += 1
    OPTIONS["transaction_id"] = str(uuid.uuid4())
    other_device.execute(OTHER_SQL, mode="script")
    relay.bytes_per_second, end_bytes = 64_000, relay.byte_counts["up"] + 6 * ATTEMPT_BYTES
    call = start_call(device.execute, SQL, **OPTIONS)
    while not wait_until(call.done, 0.3) and relay.byte_counts["up"] < end_bytes:
        other_device.execute(OTHER_SQL, mode="script")
    relay.bytes_per_second = None
    result, _ = call.result()
    has_same_id = bool(result) and str(result.transaction_id) == OPTIONS["transaction_id"]
check_result("control: the write was sent as a script", not has_same_id, f"{call_count} calls")
outcomes = {
    "first call": call.result(),
    "repetition": capture_error(device.execute, SQL, **OPTIONS),
    "repetition on another device": capture_error(other_device.execute, SQL, **OPTIONS),
}
rows = cluster.read_committed_rows(volume, "SELECT sum(counter) FROM visit WHERE id <= 1000")
for name, (result, error) in outcomes.items():
    check_result(name, result and rows == [(1000 * call_count,)], f"{rows}, {error!r}")
exit_with_status()
