"""Input: four of six machines are in one zone, and fall silent. A surviving machine restarts. The
operator adds a machine in a new zone, and removes the lost nodes and stores, as docs/operating/zones.md says.
Expected: the cluster commits and collects garbage with a minority of its machines. The removals
complete, and another zone can then lose its disks.
"""

import signal

from support import check_result, exit_with_status, get_json, wait_until
from support.zones import Writers, ZonedDeployment

VOLUMES, LOST_IDS = [f"volume{index}" for index in range(6)], (1, 2, 3, 4)
TUNING = """
[tuning.placement]
dead_node_timeout = "6s"
[store_tuning]
dead_timeout = "3s"
repair_interval = "300ms"
"""
deployment = ZonedDeployment(machine_count=6, shard_count=6, tables=TUNING)
deployment.zone_indexes = dict.fromkeys(LOST_IDS, 0) | {5: 1, 6: 2, 7: 3}
deployment.write_cluster_file()
assert deployment.start_machines("--bootstrap", timeout=90) and deployment.wait_for_stores()
for volume in VOLUMES:
    get_json("volume", "create", volume)
    assert deployment.run_sql(volume, "CREATE TABLE job(id)") == []
    get_json("gc", volume)
writers = Writers(deployment, VOLUMES)
assert writers.wait_for_commits()


def collect_garbage() -> bool:
    return not any(deployment.run_client("gc", volume).returncode for volume in VOLUMES)


for machine_id in LOST_IDS:
    deployment.processes[machine_id].send_signal(signal.SIGSTOP)
check_result("every volume commits beside a silent zone", writers.wait_for_commits(), "")
check_result("garbage collection resumes", wait_until(collect_garbage, timeout=60), "")
deployment.destroy_machines(*LOST_IDS)
deployment.stop_machines(5)
deployment.start_machine(5)
assert deployment.wait_until_ready(timeout=60) and deployment.wait_for_stores()
check_result("it also does after a restart", wait_until(collect_garbage, timeout=60), "")

deployment.start_machine(deployment.add_machine())
for machine_id in LOST_IDS:
    for role in ("node", "store"):
        get_json("cluster", "remove", f"{role}{machine_id}")
is_ready = deployment.wait_until_ready(timeout=60) and deployment.wait_for_stores()
check_result("the new zone is ready", is_ready, "")
deployment.destroy_machines(6)
check_result("every volume commits without another zone", writers.wait_for_commits(), "")
writers.stop_writing()
differences = writers.list_differences()
check_result("every acknowledged row exists once", not differences, differences)
exit_with_status()
