"""The loss of one zone destroys acknowledged data, because stores place copies without zones.
Input: nine machines with a node and a store each, numbered as docs/internals/replication.md recommends.
300 volumes are imported. When every object has three copies, machines 1, 4 and 7 lose their disks,
and restart on empty directories.
Expected: every volume can be exported.
Fault: on average, 1 of 84 objects has all three copies in that zone. Their volumes give `Corrupt`,
while every node is ready and `cluster status` lists no storage fault.
"""

import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status, get_json, wait_until
from support.zones import ZonedDeployment

VOLUMES, LOST_IDS = [f"volume{index}" for index in range(300)], (1, 4, 7)
deployment = ZonedDeployment(machine_count=9, shard_count=9)
assert deployment.start_machines("--bootstrap", timeout=90)
source_path, pool = deployment.create_path(), ThreadPoolExecutor(16)
sqlite3.connect(source_path).executescript("CREATE TABLE job(id); INSERT INTO job VALUES (1)")
list(pool.map(lambda volume: get_json("import", source_path, volume), VOLUMES))


def list_export_failures() -> list[str]:
    results = pool.map(
        lambda volume: deployment.run_client("export", volume, deployment.create_path()), VOLUMES
    )
    return [describe_exit(result) for result in results if result.returncode]


def has_three_copies() -> bool:
    return not any(it["unconfirmed_object_count"] for it in get_json("cluster", "status")["stores"])


assert not list_export_failures()
time.sleep(5)
assert wait_until(has_three_copies, timeout=60)
deployment.kill_machines(*LOST_IDS)
time.sleep(12)  # The demotion of their replicas.
for machine_id in LOST_IDS:
    for role in ("node", "store"):
        shutil.rmtree(deployment.directory / "data" / f"{role}{machine_id}")
    deployment.start_machine(machine_id)
assert deployment.wait_until_ready(timeout=90)
failures = list_export_failures()
status = get_json("cluster", "status")
print("storage_faults:", status.get("storage_faults"), "three copies:", has_three_copies())
check_result("every volume is intact", not failures, f"{len(failures)} fail: {failures[:1]}")
exit_with_status()
