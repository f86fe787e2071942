"""Input: one connection has the write lock, and another thread's write waits for it on a second
connection. The application calls `Replica.close`.
Expected: it returns at once (K172), in whichever order the connections were created.
Fault: it takes 30 s. close_handles in bindings/python/src/replica.rs waits for the blocked
connection before it closes the one that holds the write lock.
"""

import time

import lazypage
from support import Cluster, check_result, exit_with_status, start_call

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")
for label, holder_index in (("control: the older one has the lock", 0), ("the newer one", 1)):
    replica = cluster.open_resident_replica(volume)
    connections = [lazypage.Connection(replica) for _ in range(2)]
    connections[holder_index].execute("INSERT INTO job VALUES (1)")
    start_call(connections[1 - holder_index].execute, "INSERT INTO job VALUES (2)")
    time.sleep(1)
    start_time = time.monotonic()
    replica.close()
    duration = time.monotonic() - start_time
    check_result(label, duration < 15, f"{duration:.0f} s")
exit_with_status()
