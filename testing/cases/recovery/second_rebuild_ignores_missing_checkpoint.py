"""Input: a cluster is rebuilt once, (a) while one shard has no volume, or (b) with one damaged
volume, which keeps the old checkpoint. The volume `jobs` of that shard then gets commits and a
checkpoint. The nodes are lost again, and the copy of the objects lacks that checkpoint.
Expected: the rebuild exits 1 and deletes nothing, and recovers `jobs` once the checkpoint is
restored (O14), as the first rebuild of a cluster does.
Fault: the checkpoint of the first generation is taken for the last one, although layers of a later
generation exist. The rebuild exits 0, (a) without `jobs`, or (b) with its rows from before the
first rebuild. In (b), the sweep then deletes the later layers, so a repetition cannot help.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status, wait_until
from support.manual_cluster import ServeCluster, list_objects, start_s3_endpoint


def rebuild_cluster(cluster: ServeCluster) -> int:
    """Replaces the nodes, which must be stopped, and returns the exit code of the rebuild."""
    shutil.rmtree(cluster.directory / "data")
    cluster.start_nodes(flags=["--bootstrap"])
    cluster.wait_until_ready()
    return cluster.run_client(
        "cluster", "rebuild", "--old-cluster-is-stopped", timeout=30
    ).returncode


def collect_garbage(cluster: ServeCluster, volume: str) -> None:
    assert cluster.run_client("gc", volume, timeout=30).returncode == 0


def run_scenario(first_rebuild: str) -> tuple[bool, str]:
    s3_mock = start_s3_endpoint()
    cluster = ServeCluster(s3_mock)
    cluster.start_nodes(flags=["--bootstrap"])
    assert cluster.wait_until_ready() and cluster.create_jobs(volume="other")
    collect_garbage(cluster, "other")
    other_layers = list_objects(s3_mock, "layers")
    if first_rebuild == "empty":
        assert cluster.run_client("volume", "delete", "other", "--purge").returncode == 0
        assert wait_until(lambda: not list_objects(s3_mock, "layers"))
        cluster.kill_nodes()
        assert rebuild_cluster(cluster) == 0
    assert cluster.create_jobs()
    collect_garbage(cluster, "jobs")
    if first_rebuild == "damaged":
        cluster.kill_nodes()
        missing_objects = {name: s3_mock.objects.pop(name) for name in other_layers}
        assert rebuild_cluster(cluster) == 1
        s3_mock.objects.update(missing_objects)
    assert cluster.insert_job("second")
    collect_garbage(cluster, "jobs")
    cluster.kill_nodes()

    checkpoint_name = max(list_objects(s3_mock, "checkpoints"))
    checkpoint = s3_mock.objects.pop(checkpoint_name)
    exit_code = rebuild_cluster(cluster)
    cluster.run_client("gc", "jobs")
    s3_mock.objects[checkpoint_name] = checkpoint
    cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped", timeout=30)
    names = cluster.read_job_names()
    description = f"the rebuild exits {exit_code}; after a repetition with the checkpoint: {names}"
    return exit_code == 1 and names == ["first", "second"], description


SCENARIOS = {
    "control: no earlier rebuild": "none",
    "(a) the shard was empty at the earlier rebuild": "empty",
    "(b) the earlier rebuild left a damaged volume": "damaged",
}
results = ThreadPoolExecutor().map(run_scenario, SCENARIOS.values())
for name, result in zip(SCENARIOS, results, strict=True):
    check_result(name, *result)
exit_with_status()
