"""Input: a cluster is replaced by a new one on empty disks, with the same keys and addresses, as in
the restore of a backup. Earlier, the old cluster had (a) been rebuilt, or (b) replaced stores 1
and 2. Machine 3 of the new cluster then starts once on its old disk. The operator notices that,
starts it on its current disk again, and restarts the cluster.
Expected: one older disk loses no commit (P1.3), and a directory of another cluster is refused (K3).
Fault: only the node is refused. The store joins, and spreads (a) the old cluster's higher owner
record, which fences every node, or (b) the removal of stores 1 and 2. Both changes are permanent.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.deployment import Deployment


def run_old_cluster(cluster: Deployment, history: str) -> None:
    assert cluster.start_machines("--bootstrap")
    cluster.run_client("volume", "create", "jobs", check=True)
    cluster.run_client("gc", "jobs", check=True)
    if history == "rebuilt":
        cluster.kill_machines()
        cluster.move_node_directories()
        cluster.start_machines("--bootstrap")
        cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped", check=True)
    elif history == "replaced":
        for machine_id in (1, 2):
            cluster.start_machine(cluster.add_machine())
            assert cluster.wait_until_ready()
            cluster.run_client("cluster", "remove", f"store{machine_id}", check=True)
        del cluster.base_ports[4], cluster.base_ports[5]
        cluster.initialize_cluster()
    time.sleep(1)  # The third copies arrive.
    cluster.kill_machines()


def run_scenario(history: str, old_directory_names: list[str]) -> tuple[bool, str]:
    cluster = Deployment()
    run_old_cluster(cluster, history)
    data_directory = cluster.directory / "data"
    old_directory = data_directory.rename(cluster.create_path())
    assert cluster.start_machines("--bootstrap")
    cluster.run_client("volume", "create", "jobs", check=True)
    assert cluster.run_sql("jobs", "CREATE TABLE job AS SELECT 'first' AS name") == []
    cluster.run_client("gc", "jobs", check=True)

    cluster.kill_machines(3)
    for name in old_directory_names:
        (data_directory / name).rename(data_directory / f"{name}.current")
        (old_directory / name).rename(data_directory / name)
    cluster.start_machine(3)
    time.sleep(8)
    cluster.kill_machines()
    for name in old_directory_names:
        shutil.rmtree(data_directory / name)
        (data_directory / f"{name}.current").rename(data_directory / name)
    cluster.start_machines(timeout=15)
    rows = cluster.run_sql("jobs", "SELECT * FROM job", "--timeout=10s")
    result = cluster.run_client("gc", "jobs", "--timeout=15s")
    return rows == [["first"]] and result.returncode == 0, f"{rows}; gc: {describe_exit(result)}"


SCENARIOS = {
    "control: only the old node directory": ("rebuilt", ["node3"]),
    "(a) the disk of a rebuilt cluster": ("rebuilt", ["node3", "store3"]),
    "(b) the disk of a cluster that had removed stores": ("replaced", ["node3", "store3"]),
}
results = ThreadPoolExecutor().map(lambda it: run_scenario(*it), SCENARIOS.values())
for name, result in zip(SCENARIOS, results, strict=True):
    check_result(name, *result)
exit_with_status()
