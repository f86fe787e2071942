"""Input: on three machines, `cluster drain store2` and `cluster drain store3` run at the same time,
while machine 1 is paused for 4.5 s. Then a row is committed and flushed. The disk of machine 1
is lost, and it restarts empty. The other machines run throughout.
Expected: one drain is refused, since two stores must remain (O9), and the commit survives one lost
disk (P1.3, P1.5).
bb9feb3: `set_store_state` counts the active stores and writes the change in separate steps. Both
drains exit 0, later objects are acknowledged with one copy, and the commit is lost.
"""

import shutil
import signal
import subprocess
import time

from support import EXECUTABLE, check_result, exit_with_status
from support.deployment import Deployment

PAUSE_DURATION = 4.5  # Each drain waits 2 s for store1 in each of its two status requests.
TUNING = "[tuning]\nmemory_cache_bytes = 0\ndisk_cache_bytes = 0"

for name, is_concurrent in (("control: sequential drains", False), ("concurrent drains", True)):
    deployment = Deployment(tables=TUNING)
    assert deployment.start_machines("--bootstrap")
    deployment.run_client("volume", "create", "jobs", check=True)
    drains = []
    for stores in [("store2", "store3")] if is_concurrent else [("store2",), ("store3",)]:
        deployment.processes[1].send_signal(signal.SIGSTOP)
        drains += [subprocess.Popen([EXECUTABLE, "cluster", "drain", store]) for store in stores]
        time.sleep(PAUSE_DURATION)
        deployment.processes[1].send_signal(signal.SIGCONT)
        exit_codes = [drain.wait(timeout=40) for drain in drains]
    check_result(f"{name}: one drain is refused", any(exit_codes), f"exit codes {exit_codes}")

    assert deployment.run_sql("jobs", "CREATE TABLE job(note); INSERT INTO job VALUES (7)") == []
    deployment.run_client("gc", "jobs", check=True)
    deployment.kill_machines(1)
    for process_name in ("node1", "store1"):
        shutil.rmtree(deployment.directory / "data" / process_name)
    deployment.start_machine(1)
    is_ready = deployment.wait_until_ready(timeout=15)
    rows = deployment.run_sql("jobs", "SELECT note FROM job", "--timeout=15s")
    check_result(f"{name}: the commit survives", rows == [[7]], f"{rows}; ready: {is_ready}")
    deployment.kill_machines()
exit_with_status()
