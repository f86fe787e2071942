"""Input: 16 threads submit small scripts with literal values to 48 volumes of a node with 4 cores.
Expected: the node's SQL stays within `request_memory_bytes` (R4, R5). Half of its 1,536 MiB is for
worker processes (configuration.md).
Fault: each inline worker keeps 64 connections with 128 statements each, outside every budget, and
a node has one such worker for each thread (node/src/sandbox/inline_pool.rs).
"""

import os
import random
import time

import lazypage
from support import Cluster, check_result, exit_with_status, read_process_tree, start_call

BUDGET_MIB = 1536
COLUMNS = ", ".join(f"column_{index}" for index in range(150))
SETUP_SQL = f"CREATE TABLE counter AS SELECT 0 AS value; CREATE TABLE wide({COLUMNS})"
processors = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, random.sample(processors, min(4, len(processors))))
cluster = Cluster("--nodes", 1, "--shards", 2)
[node_pid] = cluster.get_node_pids().values()
replicas = [cluster.open_replica(cluster.create_volume(SETUP_SQL)) for _ in range(48)]


def read_resident_mib() -> list[int]:
    return [int(fields[23]) // 256 for fields in read_process_tree(node_pid).values()]


def submit_scripts(replicas: list[lazypage.Replica], value_count: int, deadline: float) -> None:
    while time.monotonic() < deadline and sum(read_resident_mib()[1:]) <= BUDGET_MIB + 50:
        for replica in random.sample(replicas, 8):
            values = random.choices(range(value_count), k=4)
            reads = "".join(f"SELECT * FROM wide WHERE column_0 = {value};" for value in values)
            replica.execute(f"{reads} UPDATE counter SET value = value + 1", mode="script")


for name, value_count, seconds in (("control: one statement", 1, 10), ("many statements", 999, 70)):
    deadline = time.monotonic() + seconds
    calls = [start_call(submit_scripts, replicas, value_count, deadline) for _ in range(16)]
    errors = {call.result()[1] for call in calls}
    node_mib, *worker_mibs = read_resident_mib()
    is_within_budget = node_mib + sum(worker_mibs) <= BUDGET_MIB
    check_result(name, is_within_budget, f"{node_mib=}, {worker_mibs=}, {errors=}")
exit_with_status()
