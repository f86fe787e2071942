"""Input: three machines are added to a cluster with 60 volumes, and the old ones are retired one at a time, as documented:
`cluster remove` exits 0 before the machine stops. Each is paused for 8 s during the removal of its store, or (control) not.
`repair_bytes_per_second` is 1 MB/s with the pause, in place of a larger data set.
Expected: `remove` returns when the data has moved (O9), so every volume is readable (B1). With the pause, it may wait or fail.
bb9feb3: the removal of the running store exits 0 during the pause. After the third, most volumes are `Corrupt`.
"""

import contextlib
import signal
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import (
    EXECUTABLE,
    check_result,
    cleanup_stack,
    describe_exit,
    exit_with_status,
    wait_until,
)
from support.deployment import Deployment

VOLUMES = [f"customer{index}" for index in range(60)]


def retire_machine(deployment, machine_id, is_paused):
    """Returns whether the removal of `machine_id` succeeded."""
    deployment.run_client("cluster", "remove", f"node{machine_id}", check=True)
    command = [
        EXECUTABLE,
        "cluster",
        "remove",
        f"store{machine_id}",
        "--config",
        deployment.client_path,
    ]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    cleanup_stack.callback(process.kill)
    for delay, signal_number in ((1, signal.SIGSTOP), (8, signal.SIGCONT)) if is_paused else ():
        time.sleep(delay)
        deployment.processes[machine_id].send_signal(signal_number)
    if (
        not wait_until(lambda: process.poll() is not None, timeout=25 if is_paused else 60)
        or process.returncode
    ):
        return False
    deployment.stop_machines(machine_id)
    del deployment.base_ports[machine_id]
    deployment.initialize_cluster()
    return True


for name, is_paused, repair_rate in (("control", False, 25_000_000), ("paused", True, 1_000_000)):
    deployment = Deployment(tables=f"[store_tuning]\nrepair_bytes_per_second = {repair_rate}")
    assert deployment.start_machines("--bootstrap"), "the cluster did not start"
    with contextlib.closing(sqlite3.connect(path := deployment.create_path())) as connection:
        connection.executescript("CREATE TABLE job(name); INSERT INTO job VALUES ('pump')")
    for volume in VOLUMES:
        deployment.run_client("import", path, volume, check=True)
    for _ in range(3):
        deployment.start_machine(deployment.add_machine())
    assert deployment.wait_until_ready(), "the added machines are not ready"
    is_retired = all(retire_machine(deployment, machine_id, is_paused) for machine_id in (1, 2, 3))
    with ThreadPoolExecutor(10) as executor:
        results = executor.map(
            lambda it: deployment.run_client(
                "export", it, deployment.create_path(), "--timeout=4s"
            ),
            VOLUMES,
        )
    failures = [describe_exit(result) for result in results if result.returncode]
    is_correct = not failures and (is_retired or is_paused)
    check_result(
        name,
        is_correct,
        f"retired: {is_retired}; {len(failures)} of 60 exports fail {failures[:1]}",
    )
    deployment.kill_machines()
exit_with_status()
