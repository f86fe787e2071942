"""Input: an FTS5 table has 1,000 notes that each contain a word ten times. A `script` write searches for
a NEAR group that repeats the word 400 times, which is under 2 KB of SQL. Devices of another volume sync
meanwhile. The write is tried up to 8 times, since the result depends on timing.
Expected: it is stopped after 2 s of CPU time, also inside one call (R3). The time of the nodes and of
their workers counts.
bb9feb3: its inline run, which is meant to take 5 ms, uses 4 to 9 s of CPU time in the node's own process.
"""

import os
import time

from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    exit_with_status,
    read_process_tree,
    start_call,
)
from support.sql import create_client

SETUP_SQL = f"""
    CREATE TABLE result(match_count);
    CREATE VIRTUAL TABLE note USING fts5(body);
    {build_series(1000)} INSERT INTO note SELECT '{"the " * 10}' FROM series;"""
MAX_CPU_SECONDS = 3.5


def read_cpu_seconds():
    """Returns the user and system time of the nodes and their workers, including reaped ones."""
    processes = [fields for pid in node_pids for fields in read_process_tree(pid).values()]
    return sum(int(ticks) for fields in processes for ticks in fields[13:17]) / os.sysconf(
        "SC_CLK_TCK"
    )


def measure_search(word_count):
    """Returns the CPU time during one search, and the longest sync of the other volume."""
    replica = cluster.open_replica(volume, create_client(volume, "submit", timeout=30))
    sql = f"INSERT INTO result SELECT count(*) FROM note('NEAR({'the ' * word_count}) NOT the')"
    initial_seconds, sync_seconds = read_cpu_seconds(), 0
    call = start_call(replica.execute, sql, mode="script")
    while not call.done():
        for other in other_replicas:
            start_time = time.monotonic()
            capture_error(other.sync)
            sync_seconds = max(sync_seconds, time.monotonic() - start_time)
        time.sleep(0.5)
    return read_cpu_seconds() - initial_seconds, sync_seconds


cluster = Cluster("--shards", "1")
volume, node_pids = cluster.create_volume(SETUP_SQL), cluster.get_node_pids().values()
other_volume = cluster.create_volume("CREATE TABLE job(status);")
other_replicas = [
    cluster.open_replica(other_volume, create_client(other_volume, "read")) for _ in range(16)
]
for name, first_count in (("control, few words", 2), ("400 words", 400)):
    deadline = time.monotonic() + 70
    for word_count in range(first_count, first_count + 8):
        cpu_seconds, sync_seconds = measure_search(word_count)
        if cpu_seconds > MAX_CPU_SECONDS or time.monotonic() > deadline:
            break
    actual = f"{cpu_seconds:.1f} s of CPU time, longest sync of another volume {sync_seconds:.1f} s"
    check_result(name, cpu_seconds <= MAX_CPU_SECONDS, actual)
exit_with_status()
