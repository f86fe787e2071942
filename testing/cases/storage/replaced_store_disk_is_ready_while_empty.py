"""Input: the disks of three machines are replaced one at a time, with default settings. Each machine
starts on an empty directory. The next one stops only once `/health/ready` succeeds on every node and
store, and `cluster status` shows no unconfirmed object. The control also waits for equal object counts.
Expected: every volume is readable afterwards (B1, S11, O3, O4). operations.md names these two signals
for a rolling procedure and for objects with fewer than three copies. A store may instead stay unready,
except in the control.
bb9feb3: an empty store is ready within a second, and every store reports 0 unconfirmed objects before
any repair has run. After the third replacement every volume is `Corrupt`.
"""

import contextlib
import json
import shutil
import sqlite3
import time

from support import check_result, describe_exit, exit_with_status, wait_until
from support.deployment import Deployment, url_opener

STORE_METRICS_PORT_OFFSET = 4
VOLUMES = [f"customer{index}" for index in range(10)]


def is_store_ready(deployment, machine_id):
    port = deployment.base_ports[machine_id] + STORE_METRICS_PORT_OFFSET
    try:
        url_opener.open(f"http://127.0.0.1:{port}/health/ready", timeout=2).close()
    except OSError:
        return False
    return True


def list_store_values(deployment, field):
    result = deployment.run_client("cluster", "status", "--json", check=True)
    return [store[field] for store in json.loads(result.stdout)["stores"]]


def is_reported_healthy(deployment):
    return all(
        deployment.is_node_ready(it) and is_store_ready(deployment, it)
        for it in deployment.base_ports
    ) and list_store_values(deployment, "unconfirmed_object_count") == [0, 0, 0]


def has_equal_object_counts(deployment):
    return len(set(list_store_values(deployment, "object_count"))) == 1


for name in ("control, waits for equal object counts", "waits for the documented signals"):
    deployment = Deployment()
    assert deployment.start_machines("--bootstrap"), "the cluster did not start"
    with contextlib.closing(sqlite3.connect(path := deployment.create_path())) as connection:
        connection.executescript("CREATE TABLE job(name); INSERT INTO job VALUES ('pump')")
    for volume in VOLUMES:
        deployment.run_client("import", path, volume, check=True)
    assert wait_until(lambda: has_equal_object_counts(deployment)), "an object lacks its third copy"
    steps, is_control = [], name.startswith("control")
    for machine_id in deployment.base_ports:
        deployment.stop_machines(machine_id)
        for role in ("node", "store"):
            shutil.rmtree(deployment.directory / "data" / f"{role}{machine_id}")
        deployment.start_machine(machine_id)
        start_time = time.monotonic()
        if not wait_until(
            lambda: is_reported_healthy(deployment), timeout=60 if is_control else 20
        ):
            break
        if is_control and not wait_until(lambda: has_equal_object_counts(deployment), timeout=60):
            break
        steps.append(
            (round(time.monotonic() - start_time, 1), list_store_values(deployment, "object_count"))
        )
    results = [
        deployment.run_client("export", it, deployment.create_path(), "--timeout=4s")
        for it in VOLUMES
    ]
    failures = [describe_exit(result) for result in results if result.returncode]
    actual = f"(seconds, object counts) {steps}; {len(failures)} of {len(VOLUMES)} exports fail {failures[:1]}"
    check_result(name, not failures and (len(steps) == 3 or not is_control), actual)
    deployment.kill_machines()
exit_with_status()
