"""K1, second and third part.
Input: a copy of the nodes' disks is started on other ports for a drill, on the original's prefix.
(a) The original has committed a row since the copy was made, and is stopped during the drill.
(b) The copy loads the checkpoint. While its start request is delayed, the original commits a row,
runs `gc` and loses power.
Then the copy is stopped, and the original restarts with three intact disks.
Expected: (P1.2, S4) the original returns both rows. (a) is a documented limit of S4.
bb9feb3: the original never serves again. In (a) a rebuild lacks the second row. In (b) each
cluster has deleted the other's layers, so a rebuild recovers nothing of the volume.
"""

import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status
from support.manual_cluster import NODE_IDS, ServeCluster, start_s3_endpoint

SETTINGS = '[tuning]\nretention = "0s"\nlease = "1s"\nhourly_retention = "0s"'


def run_scenario(variant):
    original_endpoint = start_s3_endpoint()
    copy_endpoint = start_s3_endpoint(original_endpoint)
    original = ServeCluster(original_endpoint, SETTINGS).bootstrap_with_jobs()
    copy = ServeCluster(copy_endpoint, SETTINGS, key_source=original.directory)
    time.sleep(9)  # The shard is idle after its checkpoint.
    for node_id in NODE_IDS:
        original.copy_disk(node_id, copy.get_disk(node_id))
    if variant == "stopped":
        assert original.insert_job("second")
        original.kill_nodes()
        copy.start_nodes()
    else:
        release = threading.Event()
        copy_endpoint.request_hook = lambda _, path: "-requested" in path and not release.wait()
        copy.start_nodes()
        copy.wait_until_ready(timeout=8)
        assert original.insert_job("second")
        time.sleep(2)  # The writer's lease expires.
        original.run_client("gc", "jobs")
        if variant == "dying":
            original.kill_nodes()
        release.set()
    copy.read_job_names(timeout=3)
    time.sleep(16)  # The copy's 6 s challenge, its checkpoint and its sweep.
    copy.kill_nodes()
    original.kill_nodes()
    original.start_nodes()
    names = original.read_job_names(timeout=15)
    original.kill_nodes()
    if names == ["first", "second"]:
        return True, names
    shutil.rmtree(original.directory / "data")
    original.start_nodes(flags=["--bootstrap"])
    original.wait_until_ready()
    rebuild = original.run_client(
        "cluster", "rebuild", "--old-cluster-is-stopped", "--json", timeout=30
    )
    failures = json.loads(rebuild.stdout).get("failures")
    return False, f"{names[:30]}; after a rebuild: {original.read_job_names()}; {failures=}"


VARIANTS = {
    "running": "control: the original keeps running",
    "stopped": "(a) the original is stopped during the drill",
    "dying": "(b) the original loses power after the copy has loaded its checkpoint",
}
for name, result in zip(
    VARIANTS.values(), ThreadPoolExecutor().map(run_scenario, VARIANTS), strict=False
):
    check_result(name, *result)
exit_with_status()
