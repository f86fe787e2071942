"""Input: a device is revoked, and all nodes lose their disks. `device restore` runs between the bootstrap
and `cluster rebuild`, and is refused because another cluster owns the object storage.
Expected: the rebuild recovers the revocation (O13).
Fault: the refused command had changed the topology, so the device was not revoked afterwards.
"""

from support import check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.deployment import Deployment

deployment = Deployment()
assert deployment.start_machines("--bootstrap")
get_json("volume", "create", "jobs")
get_json("gc", "jobs")
for device in ("device_a", "device_b"):
    get_json("device", "revoke", device)
deployment.kill_machines()
deployment.move_node_directories()
deployment.start_machines("--bootstrap", timeout=5)
get_json("cluster", "rebuild", "--dry-run")  # Every shard has a leader afterwards.
result = run_lazypage("device", "restore", "device_a")
assert "another cluster" in result.stderr, describe_exit(result)
get_json("cluster", "rebuild", "--old-cluster-is-stopped")
output = run_lazypage("device", "list-revoked", check=True).stdout
check_result("control: the other device is revoked", "device_b" in output, output)
check_result("the refused command has no effect", "device_a" in output, output)
get_json("device", "restore", "device_a")
output = run_lazypage("device", "list-revoked", check=True).stdout
check_result("control: it works after the rebuild", "device_a" not in output, output)
exit_with_status()
