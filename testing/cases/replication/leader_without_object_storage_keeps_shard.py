"""Input: each machine reaches S3 through a proxy. First all proxies refuse connections, and then only that of the
shard's leader.
Expected: the shared outage moves no leader. A leader that alone cannot reach object storage passes the shard to
another node, and gets it back only once it reaches object storage again (P5.2).
Fault: it keeps the shard, whose uncached reads fail, and whose backlog grows until writes get `Overloaded`.
"""

import time

from support import check_result, exit_with_status, wait_until
from support.consensus import ProxiedStorageCluster

OUTAGE_SECONDS = 10


def get_leader_id() -> int:
    return int(cluster.get_json("volume", "info", volume)["leader"].removeprefix("node"))


cluster = ProxiedStorageCluster(shard_count=1, tuning="placement.balance_load = false")
cluster.bootstrap_machines()
(volume,) = cluster.create_volumes(1)
assert wait_until(lambda: get_leader_id() == 1, 60)
initial_count = cluster.count_handovers()
for is_blocked in (True, False):
    for proxy in cluster.storage_proxies.values():
        proxy.set_blocked(is_blocked)
    time.sleep(OUTAGE_SECONDS)
handover_count = cluster.count_handovers() - initial_count
check_result("a shared outage moves no leader", handover_count == 0, handover_count)

cluster.storage_proxies[1].set_blocked(True)
start_time = time.monotonic()
has_moved = wait_until(lambda: get_leader_id() != 1, 30)
check_result("the leader hands over", has_moved, f"{time.monotonic() - start_time:.1f} s")
time.sleep(OUTAGE_SECONDS)
check_result("the shard stays away", get_leader_id() != 1, get_leader_id())
cluster.storage_proxies[1].set_blocked(False)
check_result("the shard returns", wait_until(lambda: get_leader_id() == 1, 60), get_leader_id())
exit_with_status()
