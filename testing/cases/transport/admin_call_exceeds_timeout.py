"""Not on the list of known bugs.
Input: each node is partitioned from both others, so all run and the shard has no leader.
`volume info --timeout 10s` runs four times concurrently.
Expected: (R1, C37) each exits with 6 after about 10 s; the case allows 30 s.
bb9feb3: they keep running. New hedged attempts start after the timeout, so one is always in flight.
"""

import subprocess
import time

from support import EXECUTABLE, check_result, cleanup_stack, exit_with_status, wait_until
from support.consensus import ServeCluster

cluster = ServeCluster(shard_count=1, uses_proxies=True)
cluster.bootstrap_machines()
[volume] = cluster.create_volumes(1)
exit_code = cluster.run_client("volume", "info", volume).returncode
check_result("control: volume info before the partition", exit_code == 0, exit_code)
cluster.set_partition(1, (2, 3))
cluster.set_partition(2, (3,))
time.sleep(3)  # The leader steps down.
FLAGS = ("--config", cluster.client_path, "--timeout=10s")
for name, commands in (
    ("control: sync", [("sync", volume, "--replica", cluster.directory / "replica")]),
    ("volume info", [("volume", "info", volume)] * 4),
):
    start_time = time.monotonic()
    processes = [
        subprocess.Popen([EXECUTABLE, *it, *FLAGS], stderr=subprocess.DEVNULL) for it in commands
    ]
    for process in processes:
        cleanup_stack.callback(process.kill)
    wait_until(lambda: all(process.poll() is not None for process in processes), timeout=30)
    exit_codes = [process.poll() for process in processes]
    check_result(
        name, set(exit_codes) == {6}, f"{exit_codes} after {time.monotonic() - start_time:.0f} s"
    )
exit_with_status()
