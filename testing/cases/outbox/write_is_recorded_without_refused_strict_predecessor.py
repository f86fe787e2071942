"""Input: a device queues a `strict` write that marks job 2 as kept, and then a `checked` DELETE of two jobs unless they are
kept. The other job's page is not resident. Another device's unrelated commit makes the first write stale. The DELETE is queued
while a sync waits for that refusal, or (control) before the sync.
Expected: the DELETE depends on the refused write, so it is blocked or refused, and job 2 stays (P7.4, W14, P9.1).
bb9feb3: the DELETE is recorded without the first write, commits, and deletes job 2, which a read had just shown as kept.
"""

import time

import lazypage
from support import Cluster, Relay, check_result, exit_with_status, start_call
from support.device import JOBS_SQL

QUERY = "SELECT status FROM job WHERE id = 2"
cluster = Cluster()
relay = Relay(cluster)
for name, is_syncing in (
    ("control, queued before the sync", False),
    ("queued during the sync", True),
):
    volume = cluster.create_volume(JOBS_SQL)
    device = cluster.open_replica(volume, lazypage.Client(relay.write_config()))
    device.query(QUERY)
    device.queue_script("UPDATE job SET status = 'kept' WHERE id = 2", mode="strict")
    cluster.open_replica(volume).execute("INSERT INTO note(body) VALUES ('unrelated')")
    if is_syncing:
        relay.is_holding_replies = True
        sync_future = start_call(device.sync)
        time.sleep(0.3)
    assert device.query(QUERY).rows == [("kept",)]
    device.queue_script("DELETE FROM job WHERE id IN (2, 1900) AND status <> 'kept'")
    relay.reset_faults()
    if is_syncing:
        sync_future.result()
    states = [write.state for write in device.sync().conflicts]
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(name, rows, f"job 2: {rows}, outbox {states}")
exit_with_status()
