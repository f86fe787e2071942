"""K626.
Input: the first run of a long write is paused, while the volume decides more writes than its sequencer
remembers. They change nothing, so the run's result stays valid.
Expected: the node repeats only the write's outcome lookup. The write runs once.
Fault: the node discards the run and starts again, so the write starves while the load lasts.
"""

import contextlib
import os
import signal
import threading
import time
from pathlib import Path

import lazypage
from support import (
    Cluster,
    build_series,
    check_result,
    create_token,
    exit_with_status,
    read_process_tree,
    start_call,
    wait_until,
)
from support.transport import read_metrics

SETUP_SQL = "CREATE TABLE report(total)"
LONG_WRITE = f"{build_series(1500000)} INSERT INTO report SELECT count(*) FROM series"
SHORT_WRITE_COUNT = 8500
# The node replaces a worker that is stopped for 5 s. On a slow machine, the pause has fewer writes.
MAX_PAUSE_SECONDS = 3
THREAD_COUNT_FIELD = 19


def find_running_worker():
    """A pool worker has three threads in a run of low priority."""
    for node_pid in node_pids.values():
        for pid, fields in read_process_tree(node_pid).items():
            with contextlib.suppress(OSError):
                is_pool_worker = Path(f"/proc/{pid}/cmdline").read_text().endswith("sql-worker\0")
                if is_pool_worker and int(fields[THREAD_COUNT_FIELD]) == 3:
                    return pid
    return None


def count_worker_runs():
    return sum(read_metrics(cluster, name).get("worker_scripts_total", 0) for name in node_pids)


cluster = Cluster("--shards", "1")
balancing_end_time = time.monotonic() + 15  # The first leader balancing would repeat the write.
volume, node_pids = cluster.create_volume(SETUP_SQL), cluster.get_node_pids()
replica = cluster.open_resident_replica(
    volume, lazypage.Client(token=create_token(volume, "submit"))
)
replica.set_offline(True)
for _ in range(SHORT_WRITE_COUNT):
    replica.queue_script("INSERT INTO report SELECT 1 WHERE false", mode="script")
time.sleep(max(0, balancing_end_time - time.monotonic()))
run_count = count_worker_runs()
long_write = start_call(lazypage.Client(timeout=120).execute_remote, volume, LONG_WRITE)
worker_pids = []
assert wait_until(lambda: worker_pids.append(find_running_worker()) or worker_pids[-1])
os.kill(worker_pids[-1], signal.SIGSTOP)
timer = threading.Timer(MAX_PAUSE_SECONDS, os.kill, (worker_pids[-1], signal.SIGCONT))
timer.start()
replica.set_offline(False)
replica.sync()
print("the short writes have ended", "within" if timer.is_alive() else "after", "the pause")
error, run_count = long_write.result()[1], count_worker_runs() - run_count
check_result("a paused long write", not error and run_count == 1, f"{error} after {run_count} runs")
exit_with_status()
