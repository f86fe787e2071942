"""Input: a `script` write is queued before the replica's first sync, on a volume that is older than
`outcome_retention`. (a) The nodes' wall clocks have jumped 8 days forward, and the device syncs at
once. (b) The write commits and its outcome expires. The nodes' clocks or the device's step back by one
hour, and a backup of the replica from before the sync is restored.
Expected: (a) the write commits, or is reported as `unknown` (K266).
(b) It is not applied again (B2, P2.4).
Fault: its age came from the leader's wall clock. (b) was applied twice.
"""

import shutil

from support import check_result, exit_with_status
from support.clocks import ManualClockCluster

JUMP_SECONDS = 8 * 86400
cluster = ManualClockCluster()
cluster.create_counter("jobs")
directory = cluster.queue_increment("jobs")
backup_directory = shutil.copytree(directory, cluster.create_path())
assert not cluster.sync_replica("jobs", directory)
cluster.expire_outcomes("jobs")

for name, node_seconds, device_seconds in (
    ("control: (b) correct clocks", 0, 0),
    ("(b) the nodes' clocks are behind", -3600, 0),
    ("(b) the device's clock is behind", 0, -3600),
    ("(b) it is behind, and the nodes' are ahead", JUMP_SECONDS, -3600),
):
    cluster.node_clock.advance_time(node_seconds)
    cluster.device_clock.advance_time(device_seconds)
    states = cluster.sync_replica("jobs", shutil.copytree(backup_directory, cluster.create_path()))
    actual = (cluster.read_counter("jobs"), states)
    check_result(name, actual == (1, ["unknown"]), actual)
    cluster.node_clock.advance_time(-node_seconds)
    cluster.device_clock.advance_time(-device_seconds)

for name, node_seconds in (("control: (a) correct clocks", 0), ("(a) a new write", JUMP_SECONDS)):
    cluster.node_clock.advance_time(node_seconds)
    initial_value = cluster.read_counter("jobs")
    states = cluster.sync_replica("jobs", cluster.queue_increment("jobs"))
    actual = (cluster.read_counter("jobs"), states)
    is_reported = node_seconds and actual == (initial_value, ["unknown"])
    check_result(name, is_reported or actual == (initial_value + 1, []), actual)
exit_with_status()
