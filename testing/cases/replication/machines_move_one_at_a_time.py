"""Input: each of three machines in turn stops, and starts at a new address. The others keep running.
Expected: running servers use the new addresses (docs/internals/replication.md), so `gc` succeeds.
Fault: a store does not announce its new address, and a configured address always has priority. The
first machine then reaches only its own store.
"""

from support import check_result, describe_exit, exit_with_status, reserve_ports
from support.deployment import Deployment

VOLUMES = [f"jobs-{index}" for index in range(6)]

deployment = Deployment(shard_count=3)
assert deployment.start_machines("--bootstrap", timeout=90)
for volume in VOLUMES:
    deployment.run_client("volume", "create", volume, check=True)
    assert deployment.run_sql(volume, "CREATE TABLE job(id)") == []
for machine_id in (1, 2, 3):
    deployment.stop_machines(machine_id)
    deployment.base_ports[machine_id] = reserve_ports()
    deployment.initialize_cluster()
    deployment.start_machine(machine_id)
    is_ready = deployment.wait_until_ready(timeout=60)
    check_result(f"all nodes are ready after move {machine_id}", is_ready, is_ready)
    if not is_ready:
        exit_with_status()
for volume in VOLUMES:
    assert deployment.run_sql(volume, "INSERT INTO job VALUES (1)") == []
    result = deployment.run_client("gc", volume)
    check_result(f"gc of {volume}", result.returncode == 0, describe_exit(result))
    if result.returncode:
        break
exit_with_status()
