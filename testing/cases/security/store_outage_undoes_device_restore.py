"""Input: three machines with stores. Device `tablet` is revoked. Machine 3 is stopped, `device restore tablet` succeeds,
machines 1 and 2 are restarted, and machine 3 is started again.
Expected: the device stays restored (A9), because an object that returns after a missed delete is collected again (S12).
bb9feb3: store 3 copies the revocation record back, nothing ever deletes it, and the nodes refuse the device again.
"""

import signal
import time

from support import check_result, describe_exit, exit_with_status, run_lazypage, wait_until
from support.storage import TunedCluster

cluster = TunedCluster('[store_tuning]\ndead_timeout = "3s"')
cluster.get_json("volume", "create", "jobs")


def sync_device(device):
    config_path = cluster.create_path()
    flags = ("--volume=jobs", "--access=submit", "--device", device, "--write-config", config_path)
    cluster.get_json("token", "create", *flags)
    return run_lazypage("sync", "jobs", "--replica", cluster.create_path(), "--config", config_path)


def run_scenario(device, restarts_other_machines):
    cluster.get_json("device", "revoke", device)
    time.sleep(1)
    cluster.stop_machines(3, signal_number=signal.SIGTERM)
    time.sleep(8)  # Node 3 is demoted, and store 3 is dead.
    cluster.get_json("device", "restore", device)
    if restarts_other_machines:
        cluster.restart_machines(1, 2)
    assert wait_until(lambda: sync_device(device).returncode == 0), "the restore had no effect"
    cluster.start_machines(3)
    assert cluster.wait_until_ready()
    time.sleep(8)
    cluster.get_json("gc", "jobs")
    cluster.get_json(
        "device", "revoke", f"other_{device}"
    )  # After a metadata change, every node lists the revocations.
    time.sleep(2)
    result = sync_device(device)
    listing = cluster.get_json("device", "list-revoked")
    check_result(f"{device} syncs", result.returncode == 0, f"{describe_exit(result)}; {listing}")


run_scenario("control_tablet", restarts_other_machines=False)
run_scenario("tablet", restarts_other_machines=True)
exit_with_status()
