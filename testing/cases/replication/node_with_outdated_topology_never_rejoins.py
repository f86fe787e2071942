"""Input: machine 3 is stopped for maintenance. Meanwhile machines 4, 5 and 6 are added, and machines
1 and 2 are removed, as operations.md describes. Machine 3 then starts with its intact disk and the
current cluster file, which lists machines 3 to 6.
Expected: it rejoins: "If it returns, it gets a share again" (replication.md; O1, O4). In the control,
machine 2 stays in the cluster.
bb9feb3: node3 contacts only the nodes of its stored topology, which are gone, and ignores those of
its cluster file. It stays unready and `is_live` false for ever, and its log recommends
`cluster recover`.
"""

from support import check_result, describe_exit, exit_with_status, reserve_ports
from support.consensus import ServeCluster

TUNING = '[tuning.placement]\ndemotion_timeout = "2s"\ndead_node_timeout = "4s"'

for name, removed_ids in (("control", [1]), ("trigger", [1, 2])):
    cluster = ServeCluster(shard_count=1, tuning=TUNING)
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(1)
    cluster.stop_machines(3)
    cluster.base_ports |= {machine_id: reserve_ports() for machine_id in (4, 5, 6)}
    cluster.write_client_file()
    cluster.start_machines(4, 5, 6)
    assert cluster.wait_until_ready(4, 5, 6), "the new machines did not join"
    for machine_id in removed_ids:
        result = cluster.run_client("cluster", "remove", f"node{machine_id}")
        assert result.returncode == 0, describe_exit(result)
        cluster.stop_machines(machine_id)
        del cluster.base_ports[machine_id]
        cluster.write_client_file()
    cluster.start_machines(3)
    is_ready = cluster.wait_until_ready(3, timeout=30)
    check_result(f"{name}: readiness of node3", is_ready, cluster.get_readiness(3))
    failures = cluster.list_failed_commits(volumes)
    check_result(f"{name}: failed commits", not failures, failures)
    cluster.kill_machines(*cluster.processes)
exit_with_status()
