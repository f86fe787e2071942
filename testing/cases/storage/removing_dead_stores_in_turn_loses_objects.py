"""Input: a cluster of three machines has 60 volumes. Three machines are added, and the old ones are
retired one at a time: its server stops, and `cluster remove nodeN` and `cluster remove storeN` exit 0
before the next one stops. `repair_bytes_per_second` is 1 MB/s, so that this small data set takes as
long to copy as 800 MB would at the default rate.
Expected: `remove` returns when the data has moved, also for a dead machine (O9), so every volume is
readable afterwards (B1). A `remove` that waits or fails is also correct, except in the control, which
removes running machines.
bb9feb3: `remove` of a store that does not answer exits 0 at once, while its objects still lack a copy.
After the third removal most volumes fail with Corrupt.
"""

import contextlib
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import EXECUTABLE, check_result, describe_exit, exit_with_status
from support.deployment import Deployment

VOLUMES = [f"customer{index}" for index in range(60)]
REMOVAL_TIMEOUT = 70


def create_cluster(repair_bytes_per_second):
    tables = f"[store_tuning]\nrepair_bytes_per_second = {repair_bytes_per_second}"
    deployment = Deployment(tables=tables)
    assert deployment.start_machines("--bootstrap")
    path = deployment.directory / "jobs.db"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript("CREATE TABLE job(name); INSERT INTO job VALUES ('pump')")
    for volume in VOLUMES:
        deployment.run_client("import", path, volume, check=True)
    for _ in range(3):
        deployment.start_machine(deployment.add_machine())
    assert deployment.wait_until_ready()
    return deployment


def retire_machines(deployment, is_stopped_first):
    """Returns the duration of each successful removal. No machine stops after a failed one."""
    durations, deadline = {}, time.monotonic() + REMOVAL_TIMEOUT
    for machine_id in (1, 2, 3):
        if is_stopped_first:
            deployment.stop_machines(machine_id)
        for name in (f"node{machine_id}", f"store{machine_id}"):
            start_time = time.monotonic()
            command = [EXECUTABLE, "cluster", "remove", name, "--config", deployment.client_path]
            try:
                subprocess.run(
                    command, capture_output=True, check=True, timeout=deadline - start_time
                )
            except subprocess.SubprocessError:
                return durations
            durations[name] = round(time.monotonic() - start_time, 1)
        if not is_stopped_first:
            deployment.stop_machines(machine_id)
        del deployment.base_ports[machine_id]
        deployment.initialize_cluster()
    return durations


def check_retirement(label, repair_bytes_per_second, is_stopped_first):
    deployment = create_cluster(repair_bytes_per_second)
    durations = retire_machines(deployment, is_stopped_first)
    if not is_stopped_first:
        check_result(f"{label}: all 6 removals complete", len(durations) == 6, durations)
    with ThreadPoolExecutor(20) as executor:
        results = executor.map(
            lambda it: deployment.run_client(
                "export", it, deployment.directory / it, "--timeout=8s"
            ),
            VOLUMES,
        )
    failures = [describe_exit(result) for result in results if result.returncode]
    actual = f"{len(failures)} of {len(VOLUMES)} fail {failures[:1]}; removals took {durations} s"
    check_result(f"{label}: every volume is readable", not failures, actual)
    deployment.kill_machines()


check_retirement("control, removed while running", 25_000_000, is_stopped_first=False)
check_retirement("removed while stopped", 1_000_000, is_stopped_first=True)
exit_with_status()
