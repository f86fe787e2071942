"""Input: an online `checked` write on the token of a pinned query also updates a table that is not
resident. It is acknowledged. After 1 s without calls, the device goes offline or loses its link.
Expected: the pinned query shows the write (L3), since the reply has brought the new snapshot.
d770f3a: the read fails. The move waits for the token's successor, which only a later call computes.
"""

import time

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status

SCHEMA = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 0);
    CREATE TABLE part(id INTEGER PRIMARY KEY, stock); INSERT INTO part VALUES (1, 10);"""
QUERY = "SELECT status FROM job WHERE id = 1"
WRITE_SQL = "UPDATE job SET status = 1 WHERE id = 1; UPDATE part SET stock = stock - 1"
cluster = Cluster()
relay = Relay(cluster)


def check_read(name: str, has_token: bool, is_link_cut: bool) -> None:
    relay.reset_faults()
    client = lazypage.Client(relay.write_config(), timeout=5)
    device = cluster.open_replica(cluster.create_volume(SCHEMA), client)
    device.pin_query("job", QUERY)
    device.sync()
    token = device.query(QUERY).read_token
    device.execute(WRITE_SQL, mode="checked", based_on=token if has_token else None)
    time.sleep(1)
    if is_link_cut:
        relay.is_dropping_all = True
    else:
        device.set_offline(True)
    result, error = capture_error(device.query, QUERY)
    check_result(name, not error and result.rows == [(1,)], error or result.rows)


check_read("control: no token, set_offline", False, False)
check_read("control: no token, link cut", False, True)
check_read("token, set_offline", True, False)
check_read("token, link cut", True, True)
exit_with_status()
