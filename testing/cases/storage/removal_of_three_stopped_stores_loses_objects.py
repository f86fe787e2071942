"""Input: a cluster shrinks from six machines to three. The nodes of machines 4 to 6 are removed,
those machines stop with intact disks, and `cluster remove` runs for their stores. The stores then
start again. In the control they run during their removal.
Expected: `remove` returns only when the data has moved (O9; K44). It may wait or fail, except in
the control. Every volume is readable at the end.
6876c5a: only stores that answer count their objects, so nobody counts those whose three copies are
on the silent stores. Each removal exits 0 after `dead_timeout`, and cannot be undone. About one
object in 20 is lost. bb9feb3 loses them without the wait.
"""

import contextlib
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import EXECUTABLE, check_result, describe_exit, exit_with_status
from support.deployment import Deployment

RETIRED_IDS = (4, 5, 6)
REMOVAL_TIMEOUT = 60  # `dead_timeout` is 45 s.
TUNING = "[tuning]\nmemory_cache_bytes = 0\ndisk_cache_bytes = 0"
VOLUMES = [f"customer{index}" for index in range(80)]


def run_scenario(name: str, is_stopped: bool) -> None:
    deployment = Deployment(machine_count=6, tables=TUNING)
    assert deployment.start_machines("--bootstrap")
    with contextlib.closing(sqlite3.connect(path := deployment.create_path())) as connection:
        connection.executescript("CREATE TABLE job(name); INSERT INTO job VALUES ('pump')")
    for volume in VOLUMES:
        deployment.run_client("import", path, volume, check=True)
    for machine_id in RETIRED_IDS:
        deployment.run_client("cluster", "remove", f"node{machine_id}", check=True)
    if is_stopped:
        deployment.stop_machines(*RETIRED_IDS)
    command = ["timeout", str(REMOVAL_TIMEOUT), str(EXECUTABLE), "cluster", "remove"]
    removals = [subprocess.Popen([*command, f"store{it}"]) for it in RETIRED_IDS]
    exit_codes = [removal.wait() for removal in removals]
    for machine_id in RETIRED_IDS if is_stopped else ():
        deployment.start_machine(machine_id, "--role=store")
    time.sleep(3)  # The nodes learn that the stores answer again.

    def export_volume(volume: str) -> subprocess.CompletedProcess[str]:
        return deployment.run_client("export", volume, deployment.create_path(), "--timeout=5s")

    results = ThreadPoolExecutor(4).map(export_volume, VOLUMES)
    failures = [describe_exit(result) for result in results if result.returncode]
    actual = f"exit codes {exit_codes}; {len(failures)} exports fail {failures[:1]}"
    check_result(name, not failures and (is_stopped or not any(exit_codes)), actual)
    deployment.kill_machines()


run_scenario("control: running stores", is_stopped=False)
run_scenario("stopped stores", is_stopped=True)
exit_with_status()
