"""Input: machine 3 is stopped, gets another `base_port` in the cluster file, and is started with its
disk. The other machines keep running.
Expected: its new addresses are recorded and used without a restart of the others (O8), so it
becomes ready. The control restarts it at its old addresses.
bb9feb3: `cluster status` shows node3 as live at the new address, but the other nodes keep sending
to the address in the file that they started with. node3 is demoted and never becomes ready, and
every shard stays on two copies.
"""

from support import check_result, exit_with_status, reserve_ports
from support.consensus import ServeCluster

cluster = ServeCluster()
cluster.bootstrap_machines()
volumes = cluster.create_volumes(3)
for name, base_port in (("control", cluster.base_ports[3]), ("new address", reserve_ports())):
    cluster.stop_machines(3)
    cluster.base_ports[3] = base_port
    for machine_id in cluster.machine_ids:
        cluster.write_cluster_file(machine_id)
    cluster.write_client_file()
    cluster.start_machines(3)
    is_ready = cluster.wait_until_ready(3, timeout=45)
    node = cluster.get_json("cluster", "status")["nodes"][2]
    is_recorded = node["device_address"].endswith(f":{base_port}")
    actual = f"{cluster.get_readiness(3)}, is_live {node['is_live']}, is_recorded {is_recorded}"
    check_result(f"{name}: readiness of node3", is_ready, actual)
exit_with_status()
