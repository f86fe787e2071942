"""K647.
Input: a device commits a `checked` write and then a `script` write, without a sync. It goes offline,
and queues 100 further writes.
Expected: each returns, and a read shows all of them.
Fault: the cached view is from before the commit. Its replay of that write makes it look outdated, so from
the 65th entry on the replay starts again from the same view, without end.
"""

import concurrent.futures

from support import Cluster, check_result, exit_with_status, start_call

WRITE_COUNT, TIMEOUT_SECONDS = 100, 60
INCREMENT = "UPDATE job SET revision = revision + 1"


def queue_writes():
    for _ in range(WRITE_COUNT):
        replica.execute(INCREMENT, mode="checked")
    return replica.query("SELECT revision FROM job").rows


cluster = Cluster("--shards", 1)
for name, mode in (("control: a checked commit", "checked"), ("a script commit", "script")):
    volume = cluster.create_volume("CREATE TABLE job(revision); INSERT INTO job VALUES (0)")
    replica = cluster.open_resident_replica(volume)
    replica.sync()  # After a read, the commit would bring a sync.
    replica.execute(INCREMENT, mode="checked")
    replica.execute(INCREMENT, mode=mode)
    replica.set_offline(True)
    call = start_call(queue_writes)
    concurrent.futures.wait([call], TIMEOUT_SECONDS)
    result = call.result() if call.done() else "still running"
    check_result(name, result == ([(WRITE_COUNT + 2,)], None), result)
exit_with_status()
