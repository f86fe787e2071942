"""Input: in a cluster of four nodes, devices are revoked while they sync a volume. Its leader is
node4, which holds no replica of the metadata group.
Expected: `device revoke` frees all their leases, as it does for an idle device (O27).
Fault: the leader releases the leases before it learns of the revocation with its next heartbeat. A
sync in between takes a new lease, which holds its snapshot for 45 days.
"""

import time

import lazypage
from support import Cluster, check_result, exit_with_status, get_json, start_call, wait_until

cluster = Cluster("--nodes", 4, "--shards", 4)
volumes: list[str] = []


def create_volume_on_fourth_node() -> bool:
    volumes.append(cluster.create_volume("CREATE TABLE job(name)"))
    return bool(get_json("volume", "info", volumes[-1])["leader"] == "node4")


def sync_repeatedly(replica: lazypage.Replica) -> None:
    while True:
        replica.sync()
        time.sleep(0.02)


def count_leases_after_revocation(device: str, is_syncing: bool) -> int:
    token = get_json("token", "create", "--volume=*", "--access=submit", f"--device={device}")
    with cluster.open_replica(volumes[-1], lazypage.Client(token=token["token"])) as replica:
        call = start_call(sync_repeatedly, replica) if is_syncing else None
        get_json("device", "revoke", device)
        assert call is None or call.result(30)[1].kind == "PermissionDenied"
    time.sleep(0.3)
    return sum(it["device"] == device for it in get_json("lease", "list", volumes[-1])["leases"])


assert wait_until(create_volume_on_fourth_node, 60)
assert count_leases_after_revocation("idle", is_syncing=False) == 0
lease_counts = [count_leases_after_revocation(f"stolen{index}", True) for index in range(25)]
check_result("a revoked device holds no lease", not any(lease_counts), lease_counts)
exit_with_status()
