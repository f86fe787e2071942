"""Input: node1 is forced and serves alone, with some restarts. It stores a checkpoint without the
marker of a second voter, as in release 0.3.0. It is then restored from a backup made before the force,
forced again, and gets a commit with an empty node2. Finally both disks are lost, and the cluster is rebuilt.
Object storage refuses deletes, so the backup's checkpoint remains.
Expected: (O13) the rebuild has the last checkpointed commit. The node may ask for another force.
Fault: both forces use the same terms, so the checkpoints of the first outrank those of the second.
"""

import shutil
import time

from support import check_result, exit_with_status, run_lazypage, wait_until
from support.manual_cluster import ServeCluster, list_objects, start_s3_endpoint


def run_scenario(name: str, is_restored: bool) -> None:
    s3_mock = start_s3_endpoint()
    s3_mock.request_hook = lambda method, path: 403 if method in ("DELETE", "POST") else None
    cluster = ServeCluster(s3_mock).bootstrap_with_jobs()

    def force_node() -> None:
        flags = ("--config", cluster.cluster_path, "--accept-data-loss")
        run_lazypage("cluster", "force", "node1", *flags, check=True)
        cluster.start_nodes(1)
        assert cluster.run_client("cluster", "activate", "node1", timeout=60).returncode == 0

    def force_with_second_node() -> None:
        force_node()
        # The previous call's node2 may have been killed before it created its directory.
        shutil.rmtree(cluster.get_disk(2), ignore_errors=True)
        cluster.start_nodes(2)

    def create_checkpointed_volume(volume: str) -> bool:
        def is_stored() -> bool:
            time.sleep(0.2)
            keys = list_objects(s3_mock, "checkpoints")
            return any(volume.encode() in s3_mock.objects[key] for key in keys)

        result = cluster.run_client("volume", "create", volume, timeout=15)
        return result.returncode == 0 and wait_until(is_stored, timeout=60)

    assert create_checkpointed_volume("before-force")
    time.sleep(2)  # `cluster force` needs a committed checkpoint.
    cluster.kill_nodes()
    backup_directory = shutil.copytree(cluster.get_disk(1), cluster.directory / "backup")
    force_node()
    for _ in range(3):
        assert cluster.read_job_names(timeout=30) == ["first"]
        cluster.kill_nodes()
        cluster.start_nodes(1)
    previous_keys = list_objects(s3_mock, "checkpoints").keys()
    shutil.rmtree(cluster.get_disk(2))
    cluster.start_nodes(2)  # A provisional force stores no checkpoint.
    cluster.run_client("gc", "jobs")  # It stores a checkpoint, and fails to delete the others.
    assert wait_until(lambda: list_objects(s3_mock, "checkpoints").keys() - previous_keys, 60)
    cluster.kill_nodes()
    for key in list_objects(s3_mock, "memberships"):
        if key.endswith("0" * 16):
            del s3_mock.objects[key]
    if is_restored:
        shutil.rmtree(cluster.get_disk(1))
        backup_directory.rename(cluster.get_disk(1))
    force_with_second_node()

    def is_halted() -> bool:
        return "has missed an earlier force" in cluster.read_log(1)

    assert wait_until(lambda: is_halted() or cluster.is_ready(2), timeout=90)
    if is_halted():
        cluster.kill_nodes()
        force_with_second_node()
        assert cluster.wait_until_ready(2, timeout=90)
    assert create_checkpointed_volume("second-force")
    cluster.kill_nodes()
    shutil.rmtree(cluster.directory / "data")
    cluster.start_nodes(flags=["--bootstrap"])
    output = cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped", timeout=60).stdout
    check_result(name, "second-force" in output, output)
    cluster.kill_nodes()


run_scenario("control: the current disk is forced again", False)
run_scenario("the backup is forced again", True)
exit_with_status()
