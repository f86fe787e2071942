"""Input: a program only calls `wait_for_snapshot`. Its cluster is restored from a backup that lacks a commit which the
replica has seen. In the control, the backup has that commit.
Expected (BK9, LQ7): it gets VolumeRecreated, and then the new snapshots, as a watch does.
Fault: an error with `restore` never leads to the sync that resets the replica, so each call gets VolumeRecreated.
"""

import shutil

import lazypage
from support import capture_error, check_result, exit_with_status
from support.backup import run_backup, run_restore
from support.deployment import Deployment

for name, is_commit_lost in (("control: no lost commit", False), ("a lost commit", True)):
    cluster = Deployment()
    assert cluster.start_machines("--bootstrap")
    client, backup_directory = lazypage.Client(), cluster.create_path()
    client.create_volume("jobs")
    client.execute_remote("jobs", "CREATE TABLE job(name)")
    assert run_backup(backup_directory).returncode == 0
    if is_commit_lost:
        client.execute_remote("jobs", "INSERT INTO job VALUES ('lost')")
    replica = client.open_replica("jobs", cluster.create_path())
    replica.sync()
    subscription = replica.subscribe()
    cluster.kill_machines()
    shutil.rmtree(cluster.directory / "data")
    assert cluster.start_machines("--bootstrap")
    assert run_restore(backup_directory).returncode == 0
    for _ in range(2):
        lazypage.Client().execute_remote("jobs", "INSERT INTO job VALUES ('new')")
    error_kinds = []
    for _ in range(5):
        report, error = capture_error(subscription.wait_for_snapshot, 30)
        if report:
            break
        error_kinds.append(error and error.kind)
    check_result(f"{name}: it syncs", report and report.lsn == 3, error_kinds)
    cluster.kill_machines()
exit_with_status()
