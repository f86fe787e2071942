"""Input: seven machines in zones of three, two and two take writes and flush them all the time.
The largest zone loses its disks while machine 2 is being drained. It returns empty, and another
zone loses its disks.
Expected: every volume keeps committing, and garbage collection and the metadata group work. No
replica of the lost zone moves to another. After a restart, every acknowledged row exists.
"""

import time

from support import check_result, describe_exit, exit_with_status, get_json, start_call, wait_until
from support.zones import Writers, ZonedDeployment

VOLUMES = [f"volume{index}" for index in range(12)]
TUNING = """
[tuning]
flush_interval = "500ms"
checkpoint_interval = "1s"
[tuning.placement]
dead_node_timeout = "6s"
[store_tuning]
dead_timeout = "5s"
repair_bytes_per_second = 1_000_000_000
"""
deployment = ZonedDeployment(machine_count=7, shard_count=7, tables=TUNING)
assert deployment.start_machines("--bootstrap", timeout=90)
for volume in VOLUMES:
    get_json("volume", "create", volume)
    assert deployment.run_sql(volume, "CREATE TABLE job(id)") == []
writers = Writers(deployment, VOLUMES)
assert writers.wait_for_commits() and deployment.wait_for_stores()


def is_moving() -> bool:
    return any(shard["is_moving"] for shard in get_json("cluster", "status")["shards"])


drains = [
    start_call(deployment.run_client, "cluster", "drain", name) for name in ("node2", "store2")
]
assert wait_until(lambda: drains[0].done() or is_moving())
deployment.destroy_machines(1, 4, 7)
check_result("every volume commits without the largest zone", writers.wait_for_commits(), "")
time.sleep(10)  # Longer than `dead_node_timeout` and `dead_timeout`.
for arguments in (["gc", VOLUMES[0]], ["device", "revoke", "stolen"]):
    result = deployment.run_client(*arguments)
    check_result(f"{arguments[0]} works without it", not result.returncode, describe_exit(result))
status = get_json("cluster", "status")
node_zones = {node["name"]: node["zone"] for node in status["nodes"]}
zone_counts = [len({node_zones[name] for name in shard["replicas"]}) for shard in status["shards"]]
check_result("each shard is still assigned to three zones", set(zone_counts) == {3}, zone_counts)

for machine_id in (1, 4, 7):
    deployment.start_machine(machine_id)
assert deployment.wait_until_ready(timeout=90) and deployment.wait_for_stores()
assert wait_until(lambda: not is_moving(), timeout=60)
deployment.destroy_machines(3, 6)
check_result("every volume commits without another zone", writers.wait_for_commits(), "")
writers.stop_writing()
deployment.stop_machines()  # Empties the caches.
assert deployment.start_machines(timeout=90)
differences = writers.list_differences()
check_result(
    "every acknowledged row exists once", not differences, differences or writers.row_counts
)
exit_with_status()
