"""Input: a write on a token, after these writes on it. No other device changes the token's row.
(a) A refused write that `retry_write` has committed. (b) A `script` write that also updates a row
which the device's snapshot lacks. (c) 257 writes. (d) The repetition of a committed id whose first
run left the token's result unchanged (K248).
Expected: it commits (W6).
d770f3a: it gets `Conflict` with the device's own value.
"""

import uuid

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SCHEMA = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 0);
    CREATE TABLE part(id INTEGER PRIMARY KEY, stock); INSERT INTO part VALUES (1, 10);"""
QUERY = "SELECT status FROM job WHERE id = 1"
WRITE_SQL = "UPDATE job SET status = 1; UPDATE part SET stock = stock - 1 WHERE id = {}"
cluster = Cluster()


def open_devices() -> tuple[lazypage.Replica, lazypage.Replica, str]:
    volume = cluster.create_volume(SCHEMA)
    device = cluster.open_resident_replica(volume)
    return device, cluster.open_replica(volume), device.query(QUERY).read_token


def check_last_write(name: str, device: lazypage.Replica, token: str) -> None:
    assert not device.sync().conflicts
    sql = "UPDATE job SET status = -1"
    result, error = capture_error(device.execute, sql, mode="checked", based_on=token)
    check_result(name, error is None, error or result.status)


for name, is_refused in (("control: no refusal", False), ("(a) retry", True)):
    device, other_device, token = open_devices()
    device.queue_script(WRITE_SQL.format(1), based_on=token)
    if is_refused:
        other_device.execute("UPDATE part SET stock = 3")
        (refused_write,) = device.sync().conflicts
        other_device.execute("UPDATE part SET stock = 10")
        device.retry_write(refused_write.transaction_id)
    check_last_write(name, device, token)

for name, part_id in (("control: known row", 1), ("(b) new row", 2)):
    device, other_device, token = open_devices()
    other_device.execute("INSERT INTO part VALUES (2, 5)")
    device.execute(WRITE_SQL.format(part_id), mode="script", based_on=token)
    check_last_write(name, device, token)

for name, write_count in (("control: 256 writes", 256), ("(c) 257 writes", 257)):
    device, _, token = open_devices()
    for index in range(write_count):
        device.queue_script("UPDATE job SET status = ?", (index + 1,), based_on=token)
    check_last_write(name, device, token)

for name, is_repeated in (("control: no repetition", False), ("(d) repetition", True)):
    device, _, token = open_devices()
    options = {"mode": "script", "based_on": token, "transaction_id": uuid.uuid4().hex}
    device.execute("UPDATE job SET status = 0", **options)
    device.execute("UPDATE job SET status = 1", mode="script", based_on=token)
    device.sync()
    if is_repeated:
        device.execute("UPDATE job SET status = 0", **options)
    check_last_write(name, device, token)
exit_with_status()
