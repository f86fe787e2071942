"""Input: node3 is down while 20 devices are revoked. The other two nodes then lose their logs,
but keep the file `topology`. node3 is forced and started, and `device restore tablet` succeeds on it.
Then the other two start.
Expected: they rejoin "with empty or old disks" (O12), and the change made after the force stays
(A9). In the control, the two nodes lose their whole directories.
bb9feb3: a topology's version has no era, so the copy from before the force replaces the forced
group's. `tablet` is revoked again. Start ids are lost too: if all three nodes start together, one
sometimes fences itself as a copied cluster.
"""

import shutil
import time

from support import check_result, exit_with_status, run_lazypage
from support.consensus import ServeCluster

for name, lost_path in (("control", "."), ("trigger", "log")):
    cluster = ServeCluster(shard_count=1, tuning="[tuning.placement]\nbalance_load = false")
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(1)
    assert cluster.run_client("device", "revoke", "tablet").returncode == 0, "the revocation failed"
    time.sleep(9)  # The shard's last checkpoint reaches node3, which is a follower.
    cluster.kill_machines(3)
    for index in range(20):
        result = cluster.run_client("device", "revoke", f"device{index}")
        assert result.returncode == 0, f"the revocation of device{index} failed"
    cluster.kill_machines(1, 2)
    for machine_id in (1, 2):
        shutil.rmtree(cluster.get_node_directory(machine_id) / lost_path)
    flags = ("--config", cluster.write_cluster_file(3), "--accept-data-loss")
    run_lazypage("cluster", "force", "node3", *flags, check=True)
    cluster.start_machines(3)
    assert cluster.wait_until_ready(3), "the forced node did not become ready"
    assert cluster.run_client("device", "restore", "tablet").returncode == 0, "the restore failed"
    cluster.start_machines(1, 2)
    time.sleep(10)  # node1 gets the leadership of the metadata group back.
    is_ready = cluster.wait_until_ready(1, 2, 3, timeout=5)
    statuses = [cluster.get_readiness(machine_id) for machine_id in cluster.machine_ids]
    check_result(f"{name}: readiness", is_ready, statuses)
    listing = cluster.get_json("device", "list-revoked")
    is_restored = listing and "tablet" not in str(listing)
    check_result(f"{name}: `tablet` is not revoked", is_restored, listing)
    failures = cluster.list_failed_commits(volumes)
    check_result(f"{name}: failed commits", not failures, failures)
    cluster.kill_machines(*cluster.processes)
exit_with_status()
