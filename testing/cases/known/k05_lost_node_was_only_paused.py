"""K5, a part that has no fix (journal/bug-k5-lost-disk-after-recover.md).
Input: three machines with stores. node3 is demoted. Machine 2 freezes, and `cluster recover` gives
node3 its vote. A row is committed. Machine 3 dies, machine 1 restarts on a snapshot from before the
recovery, and machine 2 resumes.
Expected: (P1.3) the shard does not serve without the row.
Fault: machines 1 and 2 see an ordinary restart beside a demoted node.
"""

import shutil
import signal
import time

from support import check_result, describe_exit, exit_with_status
from support_known import ServeCluster


def run_scenario(name: str, is_rolled_back: bool) -> None:
    cluster = ServeCluster().bootstrap_with_jobs()
    data_directory, snapshot_directory = cluster.directory / "data", cluster.directory / "snapshot"
    # A frozen store would read the marker from its socket later, so store2 has its own process.
    cluster.kill_nodes(2)
    cluster.start_nodes(2, flags=["--role=node"])
    cluster.processes["node2"] = cluster.processes.pop(2)
    cluster.start_nodes(2, flags=["--role=store"])
    assert cluster.wait_until_ready()
    time.sleep(5)  # The first checkpoint.
    cluster.kill_nodes(3)
    time.sleep(10)  # An election and `demotion_timeout`.
    cluster.send_signal(signal.SIGSTOP, "node2")
    cluster.kill_nodes(1, 2)
    shutil.copytree(data_directory, snapshot_directory)
    cluster.start_nodes(1, 3)
    result = cluster.run_client("cluster", "recover", "--lost-node", "node2", timeout=60)
    assert result.returncode == 0, describe_exit(result)
    cluster.open_replica(node_id=1).execute("INSERT INTO job(name) VALUES ('second')")
    cluster.kill_nodes(1, 3)
    for directory_name in ("node1", "store1") if is_rolled_back else ():
        shutil.rmtree(data_directory / directory_name)
        (snapshot_directory / directory_name).rename(data_directory / directory_name)
    cluster.send_signal(signal.SIGCONT, "node2")
    cluster.start_nodes(2, flags=["--role=store"])
    cluster.start_nodes(1)
    names = cluster.read_job_names(timeout=20)
    check_result(name, names != ["first"], names)
    cluster.kill_nodes()


run_scenario("control: an intact disk", False)
run_scenario("an older disk", True)
exit_with_status()
