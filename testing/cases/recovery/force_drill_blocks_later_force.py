"""Input: `cluster force` is rehearsed on a copy of node1's disk and two empty nodes, at other
addresses beside the running cluster, on the same S3 prefix. The copy is deleted. Later the original
loses two disks, and its survivor is forced.
Expected: the copy is fenced and has no effect (S4), and the forced survivor serves (O12).
Fault: the copy stores the membership marker of the next era without an accepted start. The real
survivor then takes itself for an older disk, and does not serve until it is forced again.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status, run_lazypage
from support.manual_cluster import ServeCluster, start_s3_endpoint


def force_first_node(cluster: ServeCluster) -> None:
    flags = ("--config", cluster.cluster_path, "--accept-data-loss")
    run_lazypage("cluster", "force", "node1", *flags, check=True)


def run_scenario(runs_drill: bool) -> tuple[bool, object]:
    s3_mock = start_s3_endpoint()
    original = ServeCluster(s3_mock).bootstrap_with_jobs()
    time.sleep(9)  # The shard is idle after its checkpoint.
    if runs_drill:
        copy = ServeCluster(s3_mock, key_source=original.directory)
        original.copy_disk(1, copy.get_disk(1))
        force_first_node(copy)
        copy.start_nodes()
        time.sleep(20)
        copy.kill_nodes()
    assert original.insert_job("second")
    time.sleep(0.5)  # The commit reaches node1.
    original.kill_nodes()
    for node_id in (2, 3):
        shutil.rmtree(original.get_disk(node_id))
    force_first_node(original)
    original.start_nodes()
    names = original.read_job_names(timeout=20)
    return names == ["first", "second"], names


SCENARIOS = {"control: a force without a drill": False, "a force after a drill": True}
results = ThreadPoolExecutor().map(run_scenario, SCENARIOS.values())
for name, result in zip(SCENARIOS, results, strict=True):
    check_result(name, *result)
exit_with_status()
