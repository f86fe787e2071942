"""Input: a device with a `read` token sends each node one query that calls `jsonb_patch('{}', X)`,
where X has 40,000 keys. A device of another volume syncs over QUIC meanwhile.
Expected (R3, R4): the call moves to a worker process after 5 ms, and ends after 2 s of CPU at most.
The other volume is served.
bb9feb3: the guard takes the call for linear, but it is quadratic in X. It runs for about 5 s on the
node's QUIC thread, which serves no connection meanwhile. The other volume's sync fails.
"""

import itertools
import os
import string
import time

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])  # A node then has one QUIC thread.

import lazypage
from support import (
    Cluster,
    capture_error,
    check_result,
    exit_with_status,
    read_process_tree,
    start_call,
)
from support.transport import create_device_token, write_client_config

MAX_CPU_SECONDS = 3
QUERY = "SELECT length(jsonb_patch('{}', content)) FROM form"

cluster = Cluster()
volume_b = cluster.create_volume("CREATE TABLE job(status)")
config_path, node_pids = write_client_config(cluster, "quic"), cluster.get_node_pids()
device_b = cluster.open_replica(volume_b, lazypage.Client(config_path, timeout=2))
keys = ["".join(letters) for letters in itertools.product(string.ascii_letters, repeat=3)]


def read_cpu_seconds():
    """Returns the user CPU time of each node, without that of its workers."""
    tick_counts = [int(read_process_tree(pid)[pid][13]) for pid in node_pids.values()]
    return [count / os.sysconf("SC_CLK_TCK") for count in tick_counts]


for name, key_count in (("control, 400 keys", 400), ("40,000 keys", 40_000)):
    patch = "{" + ",".join(f"{key}:1" for key in keys[:key_count]) + "}"
    volume_a = cluster.create_volume("CREATE TABLE form(content)")
    cluster.open_replica(volume_a).execute("INSERT INTO form VALUES (jsonb(?))", (patch,))
    token_a = create_device_token(volume_a, "read", "device_a")
    start_seconds = read_cpu_seconds()
    paths = [write_client_config(cluster, "quic", [node_name]) for node_name in node_pids]
    clients = [lazypage.Client(path, token=token_a) for path in paths]
    replicas = [cluster.open_replica(volume_a, client) for client in clients]
    queries = [start_call(replica.query, QUERY) for replica in replicas]
    time.sleep(0.5)
    _, error = capture_error(device_b.sync)
    check_result(f"{name}: sync of the other volume", not error, repr(error))
    time.sleep(3)
    cpu_seconds = [
        round(end - start, 1) for start, end in zip(start_seconds, read_cpu_seconds(), strict=False)
    ]
    is_bounded = max(cpu_seconds) < MAX_CPU_SECONDS
    check_result(f"{name}: CPU seconds of the nodes", is_bounded, cpu_seconds)
    if name.startswith("control"):
        results = [query.result(timeout=30) for query in queries]
        is_complete = all(not error and result.rows[0][0] > key_count for result, error in results)
        check_result(f"{name}: every query completes", is_complete, results)
exit_with_status()
