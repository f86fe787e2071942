"""K895 (P5.2, Z3): without one node, a shard also serves a client with a short timeout again.

Input: clients with a timeout of 150 ms repeat `sync` or `query_remote`, over QUIC and over HTTPS.
Each node in turn stops answering, as a machine without power does.
Expected: each client has a successful call within 20 s after the two other nodes serve. The
controls use a timeout of 3 s, or pause no node.
Fault: a call that times out before its hedge leaves no mark on its connection or endpoint, so
every later call goes to the same silent node. Over HTTPS that ends after 35 s, and over QUIC
it can last as long as the outage.
"""

import os
import re
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, wait_until

SHORT_TIMEOUT, LONG_TIMEOUT, RECOVERY_TIMEOUT = 0.15, 3.0, 20
QUERY = "SELECT * FROM job"


def is_served(call: Callable[[], object]) -> bool:
    return wait_until(lambda: capture_error(call)[1] is None, RECOVERY_TIMEOUT)


def list_unserved_calls(timeout: float) -> list[str]:
    """Returns the names of the calls that never succeed while a node is paused."""
    cluster = Cluster("--shards", "1")
    volume = cluster.create_volume("CREATE TABLE job(id)")
    text = (cluster.data_directory / "client.toml").read_text()
    calls: dict[str, Callable[[], object]] = {}
    for protocol in ("auto", "https"):
        path = cluster.create_path()
        path.write_text(f'protocol = "{protocol}"\n' + re.sub(r"(?m)^protocol = .*$", "", text))
        client, device = (lazypage.Client(path, timeout=timeout) for _ in range(2))
        calls[f"{protocol} sync"] = device.open_replica(volume, cluster.create_path()).sync
        calls[f"{protocol} query"] = lambda client=client: client.query_remote(volume, QUERY)
    unserved_names = []
    for node, pid in cluster.get_node_pids().items():
        # This control also lets each client settle on one node.
        assert all(map(is_served, [*calls.values()] * 20))
        os.kill(pid, signal.SIGSTOP)
        try:
            cluster.client.query_remote(volume, QUERY)
            with ThreadPoolExecutor(len(calls)) as pool:
                results = zip(calls, pool.map(is_served, calls.values()), strict=True)
                unserved_names += [f"{name} without {node}" for name, it in results if not it]
        finally:
            os.kill(pid, signal.SIGCONT)
        # A demoted node must vote again before the next pause.
        time.sleep(10)
    return unserved_names


assert not list_unserved_calls(LONG_TIMEOUT)
names = list_unserved_calls(SHORT_TIMEOUT)
check_result("each client leaves the silent node", not names, f"never served: {names}")
exit_with_status()
