"""K938.
Input: object storage fails for all nodes, and then for 5 s for each node in turn, as random failures of a shared server do.
Expected: no leader hands over, since its successor would fail as often.
Fault: each such failure moves the node's shards, which return after its next successful probe.
"""

import time

from support import check_result, exit_with_status
from support.consensus import ProxiedStorageCluster

OUTAGE_SECONDS = 5


def interrupt_storage(*machine_ids: int) -> None:
    for is_blocked in (True, False):
        for machine_id in machine_ids:
            cluster.storage_proxies[machine_id].set_blocked(is_blocked)
        time.sleep(OUTAGE_SECONDS)


cluster = ProxiedStorageCluster(shard_count=6, tuning="placement.balance_load = false")
cluster.bootstrap_machines()
cluster.create_volumes(1)
interrupt_storage(*cluster.machine_ids)
initial_count = cluster.count_handovers()
for machine_id in cluster.machine_ids:
    interrupt_storage(machine_id)
handover_count = cluster.count_handovers() - initial_count
check_result("recurring failures move no leader", handover_count == 0, handover_count)
exit_with_status()
