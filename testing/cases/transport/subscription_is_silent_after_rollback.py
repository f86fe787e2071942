"""Input: a subscribed device has seen five commits. All servers restart from older disks that lack them, or (control)
from their current disks. Another device then commits.
Expected: the subscription raises `ResetError`, or (control) reports a snapshot (P1.4, C15; "no commit is missed").
bb9feb3: it returns no snapshot and no error, since the head is below the LSN that it has reported.
"""

import shutil
import time

import lazypage
from support import capture_error, check_result, exit_with_status
from support.consensus import ServeCluster

for name, is_rolled_back in (("control", False), ("older disks", True)):
    cluster = ServeCluster(shard_count=1, uses_s3=False)
    cluster.bootstrap_machines()
    [volume] = cluster.create_volumes(1)
    time.sleep(5)  # The idle shard stores a checkpoint.
    cluster.stop_machines(1, 2, 3)
    backup_directory = shutil.copytree(
        data_directory := cluster.directory / "data", cluster.create_path()
    )
    cluster.start_machines(1, 2, 3)
    device = cluster.create_client().open_replica(volume, cluster.create_path())
    device.sync()
    subscription = device.subscribe()
    for _ in range(5):
        assert not cluster.list_failed_commits([volume]) and subscription.wait_for_snapshot(10)
    cluster.stop_machines(1, 2, 3)
    if is_rolled_back:
        shutil.rmtree(data_directory)
        shutil.copytree(backup_directory, data_directory)
    cluster.start_machines(1, 2, 3)
    assert cluster.wait_until_ready(1, 2, 3) and not cluster.list_failed_commits([volume])
    report, error = capture_error(subscription.wait_for_snapshot, 25)
    is_correct = isinstance(error, lazypage.ResetError) if is_rolled_back else report
    check_result(name, is_correct, f"report {report}, error {error!r}")
    cluster.kill_machines(1, 2, 3)
exit_with_status()
