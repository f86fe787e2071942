"""Input: a device is revoked. While machine 3 is down, `device restore` succeeds, and the device works again.
The other two machines are restarted, and machine 3 then returns with its own disk.
Expected: `device restore` undoes the revocation for good (A9). An object that returns after a missed
delete is collected again (S12).
bb9feb3: store 3 brings back the object `revocations/ID`, which nothing deletes again. The device is
refused from then on, and `device list-revoked` names it.
"""

import time

from support import check_result, exit_with_status, get_json, wait_until
from support.deployment import Deployment

deployment = Deployment(tables='[store_tuning]\ndead_timeout = "2s"')


def check_access(label, device):
    def read_as_device():
        return deployment.run_sql(
            "jobs", "SELECT 1", environment={"LAZYPAGE_TOKEN": tokens[device]}
        )

    wait_until(lambda: read_as_device() == [[1]], timeout=15)
    rows = read_as_device()
    check_result(label, rows == [[1]], rows)


assert deployment.start_machines("--bootstrap")
get_json("volume", "create", "jobs")
tokens = {}
for device in ("control", "tablet"):
    flags = ("--volume=jobs", "--access=write", "--device", device)
    tokens[device] = get_json("token", "create", *flags)["token"]
    get_json("device", "revoke", device)
time.sleep(1)
get_json("device", "restore", "control")

deployment.kill_machines(3)
time.sleep(7)  # Longer than demotion_timeout and dead_timeout.
get_json("device", "restore", "tablet")
check_access("control: the device works after `device restore`", "tablet")
for machine_id in (1, 2):
    deployment.stop_machines(machine_id)
    deployment.start_machine(machine_id)
    assert deployment.wait_until_ready()
deployment.start_machine(3)
assert deployment.wait_until_ready()
time.sleep(5)
get_json(
    "device", "revoke", "other"
)  # After a metadata change, every node lists the revocations again.
time.sleep(2)
check_access("control: a device restored while all stores ran still works", "control")
check_access("the device restored while store 3 was down still works", "tablet")
exit_with_status()
