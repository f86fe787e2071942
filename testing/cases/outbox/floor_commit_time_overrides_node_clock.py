"""Input: a `script` write from before the first sync commits while the nodes' clocks are behind by
more than `outcome_retention`. Its outcome expires, and those clocks are corrected. The device is
then restored together with its clock, which exceeds the limit of P2.4.
Expected: the write is `unknown`, because the nodes' correct clocks show its age.
Fault: it is applied twice, because the time of the commit at the record floor overrides those
clocks.
"""

import shutil

from support import check_result, exit_with_status
from support.clocks import RETENTION_SECONDS, ManualClockCluster


def check_restore(name: str, volume: str, lag_seconds: int) -> None:
    cluster.create_counter(volume)
    cluster.node_clock.advance_time(-lag_seconds)
    directory = cluster.queue_increment(volume)
    backup_directory = shutil.copytree(directory, cluster.create_path())
    assert not cluster.sync_replica(volume, directory)
    cluster.expire_outcomes(volume)
    cluster.node_clock.advance_time(lag_seconds)
    cluster.device_clock.advance_time(-RETENTION_SECONDS - 1)
    actual = (cluster.sync_replica(volume, backup_directory), cluster.read_counter(volume))
    cluster.device_clock.advance_time(RETENTION_SECONDS + 1)
    check_result(name, actual == (["unknown"], 1), actual)


cluster = ManualClockCluster()
check_restore("control: the nodes' clocks were correct", "first", 0)
check_restore("the nodes' clocks were behind", "second", 3600)
exit_with_status()
