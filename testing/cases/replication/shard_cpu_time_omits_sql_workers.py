"""Input: queries that compute in SQL workers, first many short ones and then a long one.
Expected: the CPU time by which leaders are balanced includes that of the workers.
Fault: a shard with few commands and expensive SQL looks idle, so it is the one that moves.
"""

import os
import re
import urllib.request

from support import (
    Cluster,
    build_series,
    check_result,
    exit_with_status,
    read_process_tree,
    wait_until,
)
from support.transport import read_node_config

USER_TIME_FIELD = 13


def read_shard_seconds() -> float:
    address = read_node_config(cluster, "node1")["metrics_listen"]
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        text = response.read().decode()
    return sum(map(float, re.findall(r"(?m)^lazypage_shard_request_cpu_seconds\S+ (\S+)$", text)))


def read_worker_seconds() -> float:
    tree = read_process_tree(node_pid)
    ticks = sum(int(fields[USER_TIME_FIELD]) for pid, fields in tree.items() if pid != node_pid)
    return ticks / os.sysconf("SC_CLK_TCK")


def check_queries(name: str, row_count: int, query_count: int) -> None:
    initial_shard_seconds, initial_worker_seconds = read_shard_seconds(), read_worker_seconds()
    query = f"{build_series(row_count)} SELECT count(*) FROM series"
    for _ in range(query_count):
        cluster.client.query_remote(volume, query)
    worker_seconds = read_worker_seconds() - initial_worker_seconds
    expected_seconds = initial_shard_seconds + 0.7 * worker_seconds
    is_charged = wait_until(lambda: read_shard_seconds() > expected_seconds)
    shard_seconds = read_shard_seconds() - initial_shard_seconds
    description = (
        f"the workers used {worker_seconds:.2f} s, and the shard has {shard_seconds:.2f} s"
    )
    check_result(name, is_charged, description)


cluster = Cluster("--nodes", "1", "--shards", "1")
volume, node_pid = cluster.create_volume("CREATE TABLE job(name)"), cluster.get_node_pids()["node1"]
check_queries("short queries", 10_000, 400)
check_queries("a long query", 5_000_000, 1)
exit_with_status()
