"""Input: a device commits a `strict` write with a supplied id and syncs. One thread repeats that
call. Before the reply arrives, another thread makes a new `strict` write with retry=True.
Expected: the new write commits (W24).
Fault: the new write is built on the pages of the repetition, which are never committed, and is
refused with `SnapshotNotFound`.
"""

import uuid

import lazypage
from support import Cluster, Relay, check_result, exit_with_status, start_call, wait_until

INCREMENT_SQL = "UPDATE counter SET value = value + 1"

cluster = Cluster()
relay = Relay(cluster)
client = lazypage.Client(relay.write_config())


def check_later_write(name: str, is_repeated: bool) -> None:
    volume = cluster.create_volume("CREATE TABLE counter(value); INSERT INTO counter VALUES (0);")
    device, first_id = cluster.open_resident_replica(volume, client), str(uuid.uuid4())
    device.execute(INCREMENT_SQL, mode="strict", transaction_id=first_id)
    device.sync()
    relay.is_holding_replies = True
    second_id = first_id if is_repeated else str(uuid.uuid4())
    start_call(device.execute, INCREMENT_SQL, mode="strict", transaction_id=second_id)
    wait_until(lambda: len(device.list_outbox()) == 1, 2)
    call = start_call(device.execute, INCREMENT_SQL, mode="strict", retry=True)
    wait_until(lambda: len(device.list_outbox()) == 2, 2)
    relay.is_holding_replies = False
    result, error = call.result()
    check_result(name, error is None, repr(error or result.status))


check_later_write("control: a new id", False)
check_later_write("a repeated id", True)
exit_with_status()
