"""Input: two `script` writes are in flight. The first is refused. The second may depend on it, and
never ends.
Expected: (R1, R3) every call returns, and the second write is not applied.
Fault: the device runs the second write without a limit, to find its dependencies.
"""

import lazypage
from support import Cluster, Relay, check_result, exit_with_status, start_call, wait_until

TIMEOUT = 200
cluster = Cluster()
relay = Relay(cluster)
client = lazypage.Client(relay.write_config(), timeout=TIMEOUT)
for name, limit in (("control: a finite script", "LIMIT 10"), ("an endless script", "")):
    volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
    device = cluster.open_resident_replica(volume, client)
    relay.is_holding_replies = True
    start_call(device.execute, "UPDATE job SET status = 'a' WHERE rowid = 2", mode="script")
    wait_until(lambda device=device: len(device.list_outbox()) == 1, TIMEOUT)
    series = f"WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n FROM series {limit})"
    # Additions are the fastest instructions.
    total = " + ".join(["n"] * 200)
    sql = f"UPDATE job SET status = ({series} SELECT max({total}) FROM series)"
    call = start_call(device.execute, sql, mode="script")
    wait_until(lambda device=device: len(device.list_outbox()) == 2, TIMEOUT)
    relay.is_holding_replies = False
    wait_until(call.done, TIMEOUT)
    error = call.result()[1] if call.done() else "no result"
    check_result(name, call.done() and bool(error) != bool(limit), repr(error))
exit_with_status()
