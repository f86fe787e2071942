"""Input: one thread awaits the outcome of a `checked` write, which conflicts with another device's commit. Its requests are
dropped meanwhile. A second thread reads through the same `Replica`.
Expected: the read shows no value whose call then fails.
Fault: a `Replica` shows every queued write.
"""

import lazypage
from support import (
    Cluster,
    Relay,
    check_result,
    create_token,
    exit_with_status,
    start_call,
    wait_until,
)

cluster = Cluster("--shards", 1)
volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
relay = Relay(cluster)
client = lazypage.Client(relay.write_config(), token=create_token(volume, "write"), timeout=90)
device = cluster.open_resident_replica(volume, client)
cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled'")
relay.is_dropping_all = True
call = start_call(device.execute, "UPDATE job SET status = 'paid'", mode="checked")
check_result("control: the write is in the outbox", wait_until(device.list_outbox), None)
rows = list(device.query("SELECT status FROM job").rows)
relay.is_dropping_all = False
_, error = call.result()
check_result("control: the write is refused", error and error.kind == "Conflict", error)
check_result("the read omits that write", rows == [("open",)], rows)
exit_with_status()
