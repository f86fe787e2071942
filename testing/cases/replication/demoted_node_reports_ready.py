"""Input: node3 is partitioned from both other nodes for 20 s, so that their leaders demote it.
Expected: /health/ready of node3 fails, since "a node is ready only once it votes in all its groups"
(O7). Monitoring and rolling restarts (O3) rely on that to never stop one of two voters.
node1 and node2 stay ready, and commit. The case stops node2 only if all three nodes are ready.
bb9feb3: all three nodes answer 200 for as long as the partition lasts. Stopping node2 then halts
every shard. In the control, without a partition, stopping node2 fails no call.
"""

import time

from support import check_result, exit_with_status
from support.consensus import ServeCluster

cluster = ServeCluster(uses_proxies=True)
cluster.bootstrap_machines()
volumes = cluster.create_volumes(6)
for name, expected_ready_ids in (("control", [1, 2, 3]), ("node3 partitioned", [1, 2])):
    if name == "node3 partitioned":
        cluster.set_partition(3, [1, 2])
        time.sleep(20)
    statuses = [cluster.get_readiness(machine_id)[0] for machine_id in cluster.machine_ids]
    ready_ids = [
        it for it, status in zip(cluster.machine_ids, statuses, strict=False) if status == 200
    ]
    check_result(f"{name}: readiness", ready_ids == expected_ready_ids, statuses)
    if stops_node2 := statuses == [200, 200, 200]:
        cluster.stop_machines(2)
    failures = cluster.list_failed_commits(volumes)
    actual = f"node2 stopped: {stops_node2}; {len(failures)} of {len(volumes)} fail {failures[:1]}"
    check_result(f"{name}: commits", not failures, actual)
    if name == "control" and stops_node2:
        cluster.start_machines(2)
        assert cluster.wait_until_ready(1, 2, 3), "the cluster is not ready after node2's restart"
exit_with_status()
