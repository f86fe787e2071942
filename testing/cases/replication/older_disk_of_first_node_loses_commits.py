"""Input: a cluster starts with one machine, whose directory is backed up. Two machines are added and become
ready, and each volume gets a commit. Then node1 alone restarts from the backup. Nothing is forced.
Expected: an acknowledged commit survives one disk that is an older copy (P1.3, B1, O4). A cluster of one
machine may instead be refused. In the control, the backup is taken after the others have joined.
bb9feb3: the backup names node1 as the only voter, so it recovers without asking any peer. It serves its
volumes without their commits, while all nodes are ready.
"""

import shutil
import subprocess
import time

from support import check_result, exit_with_status, reserve_ports, wait_until
from support.consensus import ServeCluster


def has_three_replicas(cluster):
    status = cluster.get_json("cluster", "status")
    return status and all(
        len(it["replicas"]) == 3 and not it["is_moving"] for it in status["shards"]
    )


def start_all_machines(cluster):
    cluster.start_machines(*[it for it in cluster.machine_ids if it not in cluster.processes])
    assert cluster.wait_until_ready(1, 2, 3) and wait_until(lambda: has_three_replicas(cluster))
    time.sleep(3)  # The leaderships are balanced.


for name in ("control", "backup from before the growth"):
    try:
        cluster = ServeCluster(machine_count=1)
    except subprocess.CalledProcessError as error:
        check_result(f"{name}: one machine is refused", True, error.stderr)
        continue
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(9)
    time.sleep(6)  # Each idle shard stores a checkpoint.
    cluster.stop_machines(1)
    cluster.machine_ids += [2, 3]
    cluster.base_ports |= {2: reserve_ports(), 3: reserve_ports()}
    cluster.write_client_file()
    if name == "control":
        start_all_machines(cluster)
        cluster.stop_machines(1)
    backup_directory = shutil.copytree(cluster.get_node_directory(1), cluster.create_path())
    start_all_machines(cluster)
    assert not cluster.list_failed_commits(volumes), "a commit failed"

    cluster.kill_machines(1)
    shutil.rmtree(cluster.get_node_directory(1))
    shutil.copytree(backup_directory, cluster.get_node_directory(1))
    cluster.start_machines(1)
    is_ready = cluster.wait_until_ready(1, 2, 3, timeout=15)
    rows = [cluster.run_sql(volume, "SELECT * FROM job", timeout=3) for volume in volumes]
    check_result(name, all(it == [["probe"]] for it in rows), f"ready: {is_ready}, rows {rows}")
    cluster.kill_machines(*cluster.processes)
exit_with_status()
