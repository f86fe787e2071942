"""Input: a forced node serves and then loses its disk. It starts with an empty one, and the others
with their old disks. Later one machine dies and is demoted, and another restarts.
In the control, no node is forced.
Expected: the shard serves, at the latest after `cluster recover --lost-node` (operations.md).
Fault: the cluster stays in the era that the force's marker has ended. Two voters then wait for the
dead node, and `cluster recover` does not exempt it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status, run_lazypage, start_s3_mock
from support.deployment import Deployment


def run_scenario(name: str, is_forced: bool) -> None:
    deployment = Deployment(s3_mock=start_s3_mock())
    assert deployment.start_machines("--bootstrap")
    deployment.run_client("volume", "create", "jobs", check=True)
    assert deployment.run_sql("jobs", "CREATE TABLE job(id)") == []
    deployment.run_client("gc", "jobs", check=True)
    # A follower's restart gives it a checkpoint that stays in object storage.
    survivor_id = 2 if "node1" in deployment.run_client("volume", "info", "jobs").stdout else 1
    deployment.stop_machines(survivor_id)
    deployment.start_machine(survivor_id)
    assert deployment.wait_until_ready()
    time.sleep(12)
    deployment.kill_machines()
    if is_forced:
        flags = ("--config", deployment.cluster_path, "--accept-data-loss")
        run_lazypage("cluster", "force", f"node{survivor_id}", *flags, check=True)
        deployment.start_machine(survivor_id)
        assert deployment.wait_until_ready()
        time.sleep(3)
        deployment.kill_machines()
    deployment.move_node_directories(survivor_id)
    assert deployment.start_machines()
    assert deployment.run_sql("jobs", "INSERT INTO job VALUES (1)") == []
    deployment.kill_machines(3)
    time.sleep(10)
    deployment.stop_machines(2)
    deployment.start_machine(2)
    recovery = deployment.run_client("cluster", "recover", "--lost-node=node3", "--timeout=30s")
    rows = deployment.run_sql("jobs", "SELECT id FROM job", "--timeout=15s")
    check_result(name, rows == [[1]], f"{rows=}, recover: {describe_exit(recovery)}")
    deployment.kill_machines()


names = ("control: no force", "an abandoned force")
list(ThreadPoolExecutor().map(run_scenario, names, (False, True)))
exit_with_status()
