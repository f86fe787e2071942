"""Input: a cluster is rebuilt from object storage as operations.md describes, and each volume gets a
commit. Then node3 alone restarts with its directory from before the rebuild. A node that exits is
started again, as a service manager does. No process of the old cluster overlaps with the new one.
Expected: an acknowledged commit survives one disk that is an older copy (P1.3, O4), and the other two
nodes keep serving. node3 may refuse to start. In the control, the copy is from after the rebuild.
bb9feb3: neither the log nor a Raft message names its cluster, so node3's old votes, log and topology
are taken for newer ones. Usually both healthy nodes exit, and are fenced after their restart ("another
cluster has taken over this cluster's object storage"). Otherwise one fences itself. Volumes stay
unavailable.
"""

import shutil
import time

from support import check_result, describe_exit, exit_with_status
from support.consensus import ServeCluster

for name in ("control", "trigger"):
    cluster = ServeCluster()
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(6)
    for machine_id in (1, 2, 3) * 2:  # The old cluster's terms exceed those of a new cluster.
        cluster.stop_machines(machine_id)
        cluster.start_machines(machine_id)
        assert cluster.wait_until_ready(machine_id), f"node{machine_id} did not become ready"
        time.sleep(0.7)
    for volume in volumes:
        assert cluster.run_client("gc", volume).returncode == 0, "no checkpoint was written"
    cluster.kill_machines(1, 2, 3)
    backup_directory = shutil.copytree(cluster.get_node_directory(3), cluster.create_path())
    for machine_id in cluster.machine_ids:
        shutil.rmtree(cluster.get_node_directory(machine_id))
    cluster.bootstrap_machines()
    result = cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped")
    assert result.returncode == 0, describe_exit(result)
    if name == "control":
        cluster.stop_machines(3)
        backup_directory = shutil.copytree(cluster.get_node_directory(3), cluster.create_path())
        cluster.start_machines(3)
        assert cluster.wait_until_ready(1, 2, 3), "the cluster is not ready after the copy"
    assert not cluster.list_failed_commits(volumes), "a commit failed"

    cluster.stop_machines(3)
    shutil.rmtree(cluster.get_node_directory(3))
    shutil.copytree(backup_directory, cluster.get_node_directory(3))
    cluster.start_machines(3)
    exited_ids = []
    for _ in range(10):
        time.sleep(1)
        stopped_ids = [it for it in (1, 2) if cluster.processes[it].poll() is not None]
        cluster.start_machines(*stopped_ids)
        exited_ids += stopped_ids
    check_result(f"{name}: exits of the healthy nodes", not exited_ids, exited_ids)
    rows = [cluster.run_sql(volume, "SELECT * FROM job", timeout=3) for volume in volumes]
    check_result(f"{name}: rows of each volume", all(it == [["probe"]] for it in rows), rows)
    statuses = [cluster.get_readiness(machine_id) for machine_id in (1, 2)]
    is_ready = all(status == 200 for status, _ in statuses)
    check_result(f"{name}: readiness of node1 and node2", is_ready, statuses)
    cluster.kill_machines(*cluster.processes)
exit_with_status()
