"""K5, with an older copy of the disk instead of an empty one.
Input: on three machines with colocated stores, node3 is down until it is demoted. node2 crashes,
node3 returns, and the operator runs `cluster recover --lost-node node2`. A row is committed. After
a power loss, machine 1 starts on a disk snapshot from before the recovery, and machine 2 on its
intact disk. Machine 3 starts last, also intact.
Expected: one older disk loses no commit (P1.3, O10). If machine 3 is absent for `dead_timeout`, node2
has an empty directory here. `k05_returning_lost_node_loses_commit` has its old one.
fd75f69: node1 and node2 serve without the row, which is still absent after node3 starts.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.manual_cluster import ServeCluster

DIRECTORY_NAMES = ("node1", "store1")


def run_scenario(name: str, is_rolled_back: bool, is_absence_long: bool, is_emptied: bool) -> None:
    settings = '[store_tuning]\ndead_timeout = "25s"' if is_absence_long else ""
    cluster = ServeCluster(settings=settings).bootstrap_with_jobs()
    data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
    time.sleep(5)  # The first checkpoint.
    cluster.kill_nodes(3)
    time.sleep(10)  # An election and `demotion_timeout`.
    cluster.send_signal(signal.SIGSTOP, 1)
    for directory_name in DIRECTORY_NAMES:
        shutil.copytree(data_directory / directory_name, snapshot_directory / directory_name)
    cluster.send_signal(signal.SIGCONT, 1)
    cluster.kill_nodes(2)
    cluster.start_nodes(3)
    result = cluster.run_client("cluster", "recover", "--lost-node", "node2", timeout=30)
    assert result.returncode == 0, describe_exit(result)
    cluster.open_replica(node_id=1).execute("INSERT INTO job(name) VALUES ('second')")
    time.sleep(10)  # Checkpoints are stored.
    cluster.kill_nodes()
    for directory_name in DIRECTORY_NAMES if is_rolled_back else ():
        shutil.rmtree(data_directory / directory_name)
        (snapshot_directory / directory_name).rename(data_directory / directory_name)
    if is_emptied:
        shutil.rmtree(cluster.get_disk(2))
    cluster.start_nodes(1, 2)
    assert cluster.read_job_names(timeout=40 if is_absence_long else 8) != ["first"], name
    cluster.start_nodes(3)
    cluster.wait_until_ready(timeout=12)
    names = cluster.read_job_names()
    check_result(name, names == ["first", "second"], names)
    cluster.kill_nodes()


SCENARIOS = (
    ("control: an intact disk", False, False, False),
    ("an older disk", True, False, False),
    ("a long absence, and an empty node2", True, True, True),
)
list(ThreadPoolExecutor().map(lambda arguments: run_scenario(*arguments), SCENARIOS))
exit_with_status()
