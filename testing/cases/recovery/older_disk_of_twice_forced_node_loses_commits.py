"""Input: after two lost disks, node1 is forced, its directory is backed up, and `cluster force` is run
again. All nodes start, and each volume gets a commit. Then node1 alone restarts from the backup,
while the other two are down for 12 s.
Expected: a sync includes every acknowledged commit, and each commit survives (P1.3, B1, B4).
Fault: a membership marker exists only for the era of the second force. The backup looks for that of
the first, and serves alone. Its reads lack commits, and its own commits are lost afterwards.
"""

import shutil
import time

from support import check_result, exit_with_status, run_lazypage
from support.consensus import ServeCluster


def check_older_disk(label: str, repeats_force: bool) -> None:
    cluster = ServeCluster(shard_count=1)
    cluster.bootstrap_machines()
    [volume] = cluster.create_volumes(1)
    assert cluster.run_client("gc", volume).returncode == 0
    time.sleep(2)  # `cluster force` needs a committed checkpoint.
    cluster.kill_machines(1, 2, 3)
    for machine_id in (2, 3):
        shutil.rmtree(cluster.get_node_directory(machine_id))
    flags = ("--config", cluster.write_cluster_file(1), "--accept-data-loss")
    run_lazypage("cluster", "force", "node1", *flags, check=True)
    backup_directory = shutil.copytree(cluster.get_node_directory(1), cluster.create_path())
    if repeats_force:
        run_lazypage("cluster", "force", "node1", *flags, check=True)
    cluster.start_machines(1, 2, 3)
    assert cluster.wait_until_ready(1, 2, 3)
    assert cluster.run_sql(volume, "INSERT INTO job VALUES ('first')") == []

    cluster.kill_machines(1, 2, 3)
    shutil.rmtree(cluster.get_node_directory(1))
    shutil.copytree(backup_directory, cluster.get_node_directory(1))
    cluster.start_machines(1)
    rows = cluster.run_sql(volume, "SELECT * FROM job", timeout=6)
    check_result(f"{label}: read from node1", isinstance(rows, str) or rows == [["first"]], rows)
    is_acknowledged = cluster.run_sql(volume, "INSERT INTO job VALUES ('second')", timeout=6) == []
    cluster.kill_machines(1)
    cluster.start_machines(2, 3)
    time.sleep(1)
    for _ in range(3):  # A service manager restarts a node that exits.
        if 1 not in cluster.processes or cluster.processes[1].poll() is not None:
            cluster.start_machines(1)
        cluster.wait_until_ready(1, 2, 3, timeout=5)
    rows = cluster.run_sql(volume, "SELECT * FROM job", timeout=10)
    expected_rows = [["first"], ["second"]] if is_acknowledged else [["first"]]
    check_result(f"{label}: final rows", rows == expected_rows, f"{rows}, {expected_rows=}")
    cluster.kill_machines(1, 2, 3)


check_older_disk("control: one force", repeats_force=False)
check_older_disk("two forces", repeats_force=True)
exit_with_status()
