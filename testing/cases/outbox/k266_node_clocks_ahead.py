"""Input: the nodes' clocks have been 8 days ahead for longer than `outcome_retention`. A device queues a
`script` write before its first sync, and syncs at once.
Expected: the write commits (P2.4, whose limit named only the device's clock).
Fault: it counts as older than all outcomes, and ends as `unknown`.
"""

from support import check_result, exit_with_status
from support.clocks import ManualClockCluster

cluster = ManualClockCluster()
for name, volume, node_seconds in (
    ("control: correct clocks", "first", 0),
    ("clocks 8 days ahead", "second", 8 * 86400),
):
    cluster.node_clock.advance_time(node_seconds)
    cluster.create_counter(volume)
    cluster.expire_outcomes(volume)
    states = cluster.sync_replica(volume, cluster.queue_increment(volume))
    check_result(name, not states, states)
exit_with_status()
