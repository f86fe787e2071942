"""Input: `Replica.close()` while a subscription waits, or while a transaction is open.
Expected (C1): once `close` has returned, the directory opens, and the transaction has no effect.
bb9feb3: opening fails with `ReplicaLocked` for as long as the object exists.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, start_call

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")
for name in ("control: no other object", "subscription", "transaction"):
    replica = cluster.client.open_replica(volume, directory := cluster.create_path())
    replica.sync()
    if name == "subscription":
        subscription = replica.subscribe()
        start_call(subscription.wait_for_snapshot, 100)
    if name == "transaction":
        transaction = replica.begin_write()
        transaction.execute(lazypage.Statement("INSERT INTO job VALUES (1)"))
    replica.close()
    reopened, error = capture_error(cluster.client.open_replica, volume, directory)
    check_result(name, not error and reopened.query("SELECT * FROM job").rows == [], error)
exit_with_status()
