"""Input: after two lost disks, node1 is forced, and its directory is backed up. All three nodes start
and become ready, and each volume gets a commit. Then node1 alone restarts from the backup.
Expected: an acknowledged commit survives one disk that is an older copy (P1.3, B1), and that node
refills from the others (O4). In the control, the backup is taken once the others have rejoined.
bb9feb3: the backup names node1 as the only voter, so it recovers without asking any peer. Before
the next checkpoint, it leads the same term again and serves the volumes without their commits,
under unchanged volume ids, while all nodes are ready. After the next checkpoint, it retries its
deleted checkpoint for ever, and never becomes ready.
"""

import shutil
import time

from support import check_result, exit_with_status, run_lazypage, wait_until
from support.consensus import ServeCluster


def list_checkpoints(cluster):
    with cluster.s3_mock.lock:
        return {name for name in cluster.s3_mock.objects if "/checkpoints/" in name}


for name in ("control", "restored before a checkpoint", "restored after a checkpoint"):
    cluster = ServeCluster()
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(9)
    assert wait_until(lambda: len(list_checkpoints(cluster)) >= cluster.shard_count)
    time.sleep(4)  # `cluster force` needs a committed checkpoint of each shard.
    cluster.kill_machines(1, 2, 3)
    for machine_id in (2, 3):
        shutil.rmtree(cluster.get_node_directory(machine_id))
    flags = ("--config", cluster.write_cluster_file(1), "--accept-data-loss")
    run_lazypage("cluster", "force", "node1", *flags, check=True)
    if name == "control":
        cluster.start_machines(1, 2, 3)
        assert cluster.wait_until_ready(1, 2, 3), "the forced cluster did not become ready"
        cluster.stop_machines(1)
    backup_directory = shutil.copytree(cluster.get_node_directory(1), cluster.create_path())
    old_checkpoints = list_checkpoints(cluster)
    cluster.start_machines(*[it for it in cluster.machine_ids if it not in cluster.processes])
    assert cluster.wait_until_ready(1, 2, 3), "the forced cluster did not become ready"
    assert not cluster.list_failed_commits(volumes), "a commit failed"
    if name == "restored after a checkpoint":
        wait_until(lambda: not old_checkpoints & list_checkpoints(cluster))

    cluster.kill_machines(1)
    shutil.rmtree(cluster.get_node_directory(1))
    shutil.copytree(backup_directory, cluster.get_node_directory(1))
    cluster.start_machines(1)
    is_ready = cluster.wait_until_ready(1, 2, 3, timeout=20)
    statuses = [cluster.get_readiness(machine_id) for machine_id in cluster.machine_ids]
    check_result(f"{name}: readiness", is_ready, statuses)
    rows = [cluster.run_sql(volume, "SELECT * FROM job", timeout=3) for volume in volumes]
    check_result(f"{name}: rows of each volume", all(it == [["probe"]] for it in rows), rows)
    cluster.kill_machines(*cluster.processes)
exit_with_status()
