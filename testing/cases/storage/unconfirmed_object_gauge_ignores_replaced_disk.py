"""Input: the disks of three machines are replaced one at a time. The next machine stops once the
signals of operations.md's "Watch" table are clear: each node's `/health/ready` succeeds, and each
store's `lazypage_store_unconfirmed_objects` is 0. The control also waits for the stores' readiness.
Expected: the gauge is not 0 while objects lack a copy, so every volume is readable (B1, S11; K43).
6876c5a and bb9feb3: the gauge keeps the count of the last repair round; K43's fix withdraws only
the count in `cluster status`. All signals are clear within a second, while the store is empty.
Unless a repair round happens to intervene, the volumes are lost.
"""

import contextlib
import shutil
import sqlite3

from support import check_result, describe_exit, exit_with_status, wait_until
from support.deployment import Deployment, url_opener

STORE_METRICS_PORT_OFFSET = 4
VOLUMES = [f"customer{index}" for index in range(10)]


def read_store_endpoint(deployment: Deployment, machine_id: int, path: str) -> str | None:
    url = f"http://127.0.0.1:{deployment.base_ports[machine_id] + STORE_METRICS_PORT_OFFSET}{path}"
    with contextlib.suppress(OSError), url_opener.open(url, timeout=2) as response:
        return response.read().decode()
    return None


def is_reported_healthy(deployment: Deployment, machine_id: int, is_control: bool) -> bool:
    metrics = read_store_endpoint(deployment, machine_id, "/metrics") or ""
    is_store_ready = read_store_endpoint(deployment, machine_id, "/health/ready") is not None
    return (
        deployment.is_node_ready(machine_id)
        and "lazypage_store_unconfirmed_objects 0" in metrics.splitlines()
        and (is_store_ready or not is_control)
    )


def list_object_files(deployment: Deployment, machine_id: int) -> set[str]:
    return {path.name for path in deployment.directory.glob(f"data/store{machine_id}/objects/*")}


def run_scenario(name: str, is_control: bool) -> None:
    deployment = Deployment()
    assert deployment.start_machines("--bootstrap")
    with contextlib.closing(sqlite3.connect(path := deployment.create_path())) as connection:
        connection.executescript("CREATE TABLE job(name); INSERT INTO job VALUES ('pump')")
    for volume in VOLUMES:
        deployment.run_client("import", path, volume, check=True)

    def are_all_healthy() -> bool:
        return all(is_reported_healthy(deployment, it, is_control) for it in deployment.base_ports)

    assert wait_until(are_all_healthy, timeout=60)
    for machine_id in deployment.base_ports:
        deployment.stop_machines(machine_id)
        names = list_object_files(deployment, machine_id)
        for role in ("node", "store"):
            shutil.rmtree(deployment.directory / "data" / f"{role}{machine_id}")
        deployment.start_machine(machine_id)
        assert wait_until(are_all_healthy, timeout=60)
        names &= list_object_files(deployment, machine_id % 3 + 1)
        missing_count = len(names - list_object_files(deployment, machine_id))
        check_result(f"{name}: store{machine_id}", not missing_count, f"{missing_count} missing")
    results = [deployment.run_client("export", it, path, "--timeout=4s") for it in VOLUMES]
    failures = [describe_exit(result) for result in results if result.returncode]
    check_result(name, not failures, f"{len(failures)} exports fail {failures[:1]}")
    deployment.kill_machines()


run_scenario("control: waits for the stores' readiness", is_control=True)
run_scenario("waits for the nodes and the gauge", is_control=False)
exit_with_status()
