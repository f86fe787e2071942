"""K939.
Input: nodes 1 and 2 are upgraded, node 3 still runs 0.4.0, and node 1 cannot reach object storage.
Expected: node 1 hands each of its groups over once.
Fault: node 3 reads no health, and offers the groups to node 1, which accepts and hands them over again, without end.
"""

import time

from support import EXECUTABLE, check_result, exit_with_status, wait_until
from support.consensus import ProxiedStorageCluster
from support.deployment import get_release_directory

SHARD_COUNT, OUTAGE_SECONDS = 12, 40

cluster = ProxiedStorageCluster(shard_count=SHARD_COUNT, tuning="placement.balance_load = false")
cluster.executable = get_release_directory().with_name("release-0.4.0") / "lazypage"
cluster.bootstrap_machines()
cluster.executable = EXECUTABLE
for machine_id in (1, 2):
    cluster.stop_machines(machine_id)
    cluster.start_machines(machine_id)
    assert cluster.wait_until_ready(machine_id)
time.sleep(10)
initial_count = cluster.count_handovers()
cluster.storage_proxies[1].set_blocked(True)
assert wait_until(lambda: cluster.count_handovers() > initial_count, 40), "node 1 did not hand over"
time.sleep(OUTAGE_SECONDS)
handover_count = cluster.count_handovers() - initial_count
is_bounded = handover_count <= SHARD_COUNT + 1
check_result("the handovers do not exceed the number of groups", is_bounded, handover_count)
exit_with_status()
