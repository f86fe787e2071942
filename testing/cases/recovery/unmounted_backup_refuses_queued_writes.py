"""Input: a cluster is restored from a directory, and is still copying its pages. The directory is empty for a moment, as
an unmounted share is. A device uploads a valid queued write meanwhile, and syncs again when the directory is back.
In the control, the directory stays.
Expected (P5.1, BK8): the write is delayed, and then applied once.
Fault: the node answers that the write is undecided, with `Corrupt`. The device cancels a write after any such error that
is not transient, so the write ends as refused although no data is damaged.
"""

import threading

import lazypage
from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
)
from support.backup import run_backup, run_restore
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint


def run_scenario(name: str, is_unmounted: bool) -> None:
    def delay_copy(method: str, path: str) -> None:
        if method == "PUT" and "/layers/" in path:
            copy_release.wait(25)

    primary, copy_release = Cluster("--shards", 1), threading.Event()
    volume, directory = primary.create_volume(build_visits(2000)), primary.create_path()
    with primary.client.open_replica(volume, directory) as replica:
        replica.sync()
        replica.query("PRAGMA integrity_check")
        replica.queue_script("UPDATE visit SET counter = counter + 1 WHERE id = 700")
    get_json("gc", volume)
    backup_directory, moved_directory = primary.create_path(), primary.create_path()
    assert (result := run_backup(backup_directory)).returncode == 0, describe_exit(result)
    primary.run_command("down")

    endpoint = start_s3_endpoint()
    endpoint.request_hook = delay_copy
    standby = Deployment(s3_mock=endpoint)
    assert standby.start_machines("--bootstrap")
    assert (result := run_restore(backup_directory)).returncode == 0, describe_exit(result)
    with lazypage.Client(timeout=5).open_replica(volume, directory) as replica:
        if is_unmounted:
            backup_directory.rename(moved_directory)
            backup_directory.mkdir()
        capture_error(replica.sync)
        if is_unmounted:
            moved_directory.rename(backup_directory)
        copy_release.set()
        refusals = [f"{write.state}: {write.error}" for write in replica.sync().conflicts]
    rows = standby.run_sql(volume, "SELECT sum(counter) FROM visit")
    check_result(name, rows == [[1]] and not refusals, f"sum {rows}, {refusals}")
    standby.kill_machines()


run_scenario("control: the directory stays", False)
run_scenario("the directory is empty for a moment", True)
exit_with_status()
