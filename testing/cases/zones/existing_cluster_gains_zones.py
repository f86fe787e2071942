"""Input: nine machines of release 0.3.0 hold 60 volumes. They are upgraded. The operator then adds
`zone` to the file, with machines 1 to 3 in one zone, and restarts one machine at a time under load.
Expected: `cluster status` lists unsafe placements until all replicas and copies have moved, and no
missing object. The zone of machines 1 to 3 can then lose its disks. Once all copies of the layers
are deleted, `cluster status` names their volumes.
"""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import check_output

from support import check_result, describe_exit, exit_with_status, get_json, wait_until
from support.deployment import get_release_directory
from support.zones import Writers, ZonedDeployment

RELEASE_EXECUTABLE = get_release_directory().with_name("release-0.3.0") / "lazypage"
VOLUMES = [f"volume{index}" for index in range(60)]
TUNING = '[store_tuning]\ndead_timeout = "5s"\nrepair_interval = "500ms"'
deployment = ZonedDeployment(9, shard_count=9, tables=TUNING, executable=RELEASE_EXECUTABLE)
assert deployment.start_machines("--bootstrap", timeout=90)
source_path, pool = deployment.create_path(), ThreadPoolExecutor(8)
sqlite3.connect(source_path).executescript("CREATE TABLE job(id)")
list(
    pool.map(lambda name: check_output([RELEASE_EXECUTABLE, "import", source_path, name]), VOLUMES)
)
deployment.upgrade_servers()
writers = Writers(deployment, VOLUMES[:4])
reasons: set[str] = set()


def is_placement_safe() -> bool:
    status = get_json("cluster", "status")
    assert "missing_objects" not in status, status["missing_objects"]
    reasons.update(row["reason"] for row in status.get("unsafe_placements", []))
    return "unsafe_placements" not in status


deployment.has_zone_key = True
deployment.zone_indexes = {machine_id: (machine_id - 1) // 3 for machine_id in range(1, 10)}
deployment.write_cluster_file()
for machine_id in deployment.base_ports:
    deployment.stop_machines(machine_id)
    deployment.start_machine(machine_id)
    assert deployment.wait_until_ready(timeout=90) and deployment.wait_for_stores()
    assert not is_placement_safe() or machine_id == 9
for expected in ("has no `zone`", 'several of its replicas are in zone "zone0"'):
    check_result(f"the status says: {expected}", any(expected in text for text in reasons), reasons)
check_result("the placement becomes safe", wait_until(is_placement_safe, timeout=120), "")

deployment.destroy_machines(1, 2, 3)
check_result("every volume commits without one zone", writers.wait_for_commits(), "")
writers.stop_writing()
differences = writers.list_differences()
check_result("every acknowledged row exists once", not differences, differences)
results = pool.map(
    lambda name: deployment.run_client("export", name, deployment.create_path()), VOLUMES
)
failures = [describe_exit(result) for result in results if result.returncode]
check_result("every volume is intact", not failures, failures)


def is_layer(path: Path) -> bool:
    return b"layers/" in path.read_bytes()[:40]


def list_damaged_volumes() -> set[str]:
    rows = get_json("cluster", "status").get("missing_objects", [])
    return {volume for row in rows for volume in row["volumes"]}


assert not list_damaged_volumes()
deployment.stop_machines()
for path in filter(is_layer, deployment.directory.glob("data/store*/objects/*")):
    path.unlink()
deployment.start_machines()
is_reported = wait_until(lambda: list_damaged_volumes() >= set(VOLUMES[4:]), timeout=60)
check_result("the status names the volumes of missing objects", is_reported, "")
exit_with_status()
