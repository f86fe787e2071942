"""K5, with a second `cluster recover`.
Input: three machines with stores. node3 is demoted, node2 is lost, and `cluster recover` gives
node3 its vote. A row is committed. After a power loss, node1 starts empty, machine 2 returns,
and machine 3 stays down. The shard waits for node3, so the operator recovers without that node.
Expected: "a group that has also lost another disk stays halted" (docs/internals/replication.md, P1.3, O12).
The row is there once machine 3 returns.
Fault: the command exits 0, and the shard serves without the row, under the same volume id.
store1 has the marker of the first recovery, but the lost node counts as having answered.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.manual_cluster import ServeCluster


def run_scenario(name: str, is_disk_lost: bool) -> None:
    cluster = ServeCluster().bootstrap_with_jobs()
    volume_id = cluster.get_volume_info()["volume_id"]
    time.sleep(5)  # The first checkpoint.
    cluster.kill_nodes(3)
    time.sleep(10)  # An election and `demotion_timeout`.
    cluster.kill_nodes(2)
    cluster.start_nodes(3)
    result = cluster.run_client("cluster", "recover", "--lost-node=node2", timeout=30)
    assert result.returncode == 0, describe_exit(result)
    cluster.open_replica(node_id=1).execute("INSERT INTO job(name) VALUES ('second')")
    cluster.kill_nodes()
    if is_disk_lost:
        shutil.rmtree(cluster.get_disk(1))
    cluster.start_nodes(1, 2)
    time.sleep(8)  # The recovery reports the node that it waits for.
    result = cluster.run_client("cluster", "recover", "--lost-node=node3", timeout=15)
    names = cluster.read_job_names()
    is_lost = names == ["first"] and cluster.get_volume_info()["volume_id"] == volume_id
    check_result(f"{name}: without node3", not is_lost, f"{names} after {describe_exit(result)}")
    cluster.start_nodes(3)
    cluster.wait_until_ready(timeout=15)
    names = cluster.read_job_names()
    check_result(f"{name}: with node3", names != ["first"], names)
    cluster.kill_nodes()


NAMES = ("control: node1 is intact", "node1 is empty")
list(ThreadPoolExecutor().map(run_scenario, NAMES, (False, True)))
exit_with_status()
