"""Input: three machines with stores hold eight shards. node3 dies and is demoted. The others commit
and collect garbage, which deletes node3's checkpoints, and keep running. node3 is forced by mistake,
and started. Each process that exits is restarted.
Expected: (P1.1, O12) all nodes become ready, and each volume keeps its rows and its id.
270b0c88: the shards halt.
"""

import time

from support import check_result, exit_with_status, get_json, run_lazypage, wait_until
from support.deployment import Deployment

VOLUMES = [f"volume{index}" for index in range(8)]


def restart_exited_machines() -> bool:
    for machine_id, process in list(deployment.processes.items()):
        if process.poll() is not None:
            print(f"machine {machine_id} has exited")
            deployment.start_machine(machine_id)
    return all(map(deployment.is_node_ready, deployment.processes))


def list_volume_ids() -> list[str]:
    return [get_json("volume", "info", volume)["volume_id"] for volume in VOLUMES]


deployment = Deployment(shard_count=8)
assert deployment.start_machines("--bootstrap")
for volume in VOLUMES:
    get_json("volume", "create", volume)
    assert deployment.run_sql(volume, "CREATE TABLE job(id); INSERT INTO job VALUES (1)") == []
volume_ids = list_volume_ids()
time.sleep(8)  # Every shard stores a checkpoint.
deployment.kill_machines(3)
deployment.start_machine(3, "--role=store")
get_json("cluster", "recover", "--lost-node=node3")
for volume in VOLUMES:
    assert deployment.run_sql(volume, "INSERT INTO job VALUES (2)") == []
    get_json("gc", volume)
deployment.stop_machines(3)
flags = ("--config", deployment.cluster_path, "--accept-data-loss")
run_lazypage("cluster", "force", "node3", *flags, check=True)
deployment.start_machine(3)

is_ready = wait_until(restart_exited_machines, 90)
check_result("all nodes are ready", is_ready, deployment.run_client("cluster", "status").stdout)
if is_ready:
    rows = [deployment.run_sql(volume, "SELECT id FROM job") for volume in VOLUMES]
    check_result("the rows are kept", rows == [[[1], [2]]] * len(VOLUMES), rows)
    check_result("the ids are kept", list_volume_ids() == volume_ids, volume_ids)
exit_with_status()
