"""K28, first part.
Input: a device queues an insert without the pages of an index. One transaction begins during a
network outage. After the outage, further transactions read through that index.
Expected: (L1, P5.1) the replica is online and the cluster answers, so they fetch the pages, and
the last one counts 11 rows.
bb9feb3: each fails with `NotResident`, until the application syncs.
"""

import time

import lazypage
from support import Cluster, Relay, build_visits, capture_error, check_result, exit_with_status

cluster = Cluster("--shards", 1)
relay = Relay(cluster)


def count_visits(replica):
    transaction = replica.begin_write(mode="checked")
    try:
        return transaction.execute(
            lazypage.Statement("SELECT count(*) FROM visit WHERE owner = 7")
        )[1]
    finally:
        capture_error(transaction.rollback)


for name, has_outage in (("control: no outage", False), ("after an outage", True)):
    client = lazypage.Client(relay.write_config(), timeout=3)
    replica = cluster.open_replica(cluster.create_volume(build_visits(5000)), client)
    replica.query("SELECT * FROM visit WHERE id = 5000")
    replica.query("SELECT id FROM visit WHERE owner = 499")
    replica.set_offline(True)
    replica.execute("INSERT INTO visit(owner) VALUES (7)")
    relay.is_dropping_all = has_outage
    replica.set_offline(False)
    if has_outage:
        capture_error(count_visits, replica)
    relay.reset_faults()
    results = []
    for _ in range(4):
        time.sleep(2 * has_outage)
        rows, error = capture_error(count_visits, replica)
        results.append(error.kind if error else rows)
    replica.sync()
    print("after a sync:", count_visits(replica))
    check_result(name, "NotResident" not in results and results[-1] == [(11,)], results)
exit_with_status()
