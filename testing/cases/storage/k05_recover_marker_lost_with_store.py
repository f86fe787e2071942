"""K5, without the marker.
Input: three machines with stores. node3 is demoted, node2 is lost, and `cluster recover` gives node3 its
vote. A row is committed. After a power loss, machine 1 starts empty and machine 2 returns. Machine 3
stays down for longer than `dead_timeout`.
Expected: (P1.3, O10) the shard does not serve without the row. In the control, store1 is intact.
It has the row once machine 3 has started.
270b0c88: every record of the recovery is on the lost disk or on machine 3, so the shard serves.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.manual_cluster import ServeCluster


def run_scenario(name: str, is_store_lost: bool) -> None:
    cluster = ServeCluster().bootstrap_with_jobs()
    time.sleep(5)  # The first checkpoint.
    cluster.kill_nodes(3)
    time.sleep(10)  # An election and `demotion_timeout`.
    cluster.kill_nodes(2)
    cluster.start_nodes(3)
    result = cluster.run_client("cluster", "recover", "--lost-node", "node2", timeout=30)
    assert result.returncode == 0, describe_exit(result)
    cluster.open_replica(node_id=1).execute("INSERT INTO job(name) VALUES ('second')")
    cluster.kill_nodes()
    shutil.rmtree(cluster.get_disk(1))
    if is_store_lost:
        shutil.rmtree(cluster.directory / "data" / "store1")
    cluster.start_nodes(1, 2)
    time.sleep(50)
    names = cluster.read_job_names(timeout=15)
    check_result(name, names != ["first"], names)
    cluster.start_nodes(3)
    names = cluster.read_job_names(timeout=30)
    check_result(f"{name}, after machine 3 starts", names == ["first", "second"], names)
    cluster.kill_nodes()


NAMES = ("control: store1 is intact", "store1 is lost")
list(ThreadPoolExecutor().map(run_scenario, NAMES, (False, True)))
exit_with_status()
