"""K898: after a load, a node's memory and threads return to their earlier level.

Input: 3,000 HTTPS connections each send one node a query with a parameter of 12 KB, and close.
Expected: the idle node returns three quarters of the memory that the load has added.
Fault: the allocator returns memory only in the course of further allocations.
"""

import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import Cluster, check_result, exit_with_status, wait_until
from support.http_api import HttpClient

CONNECTION_COUNT = 3000

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster = Cluster("--shards", "1")
volume = cluster.create_volume("CREATE TABLE job(id)")
status_path = Path(f"/proc/{cluster.get_node_pids()['node1']}/status")


def read_status(name: str) -> int:
    return int(status_path.read_text().split(f"{name}:")[1].split()[0])


def open_connection(_: int) -> HttpClient:
    client = HttpClient()

    def send_query() -> bool:
        query = {"sql": "SELECT ?", "parameters": ["x" * 12_000]}
        try:
            return client.post_script(volume, "query", query).status == 200
        except OSError:  # A busy node refuses connections.
            return False

    assert wait_until(send_query, 60)
    return client


open_connection(0)
initial_kib, initial_thread_count = read_status("RssAnon"), read_status("Threads")
with ThreadPoolExecutor(4) as pool:
    clients = list(pool.map(open_connection, range(CONNECTION_COUNT)))
added_kib = read_status("RssAnon") - initial_kib
assert added_kib > 64 << 10, added_kib
del clients
is_returned = wait_until(lambda: read_status("RssAnon") - initial_kib < added_kib / 4, 100)
details = f"{initial_kib} KiB, {added_kib} more under load, and {read_status('RssAnon')} in the end"
print(details)
check_result("the memory returns", is_returned, details)
is_returned = wait_until(lambda: read_status("Threads") <= initial_thread_count + 4, 30)
check_result("the threads end", is_returned, (initial_thread_count, read_status("Threads")))
exit_with_status()
