"""Input: release 0.1.0 revokes a device. All nodes lose their disks, and this release rebuilds.
Expected: the device stays revoked (O13, A9), as it does if the nodes were upgraded before the loss.
Fault: release 0.1.0 keeps its revocations only on the nodes' disks.
"""

import subprocess

from support import EXECUTABLE, check_result, exit_with_status, get_json, wait_until
from support_operator import Deployment, get_release_directory

DEVICE = "stolen-tablet"


def is_device_stored(deployment: Deployment) -> bool:
    paths = (deployment.directory / "data").glob("store*/objects/*")
    try:
        return any(DEVICE.encode() in path.read_bytes() for path in paths if not path.suffix)
    except FileNotFoundError:
        return False


for is_upgraded in (True, False):
    executable = get_release_directory() / "lazypage"
    deployment = Deployment(executable=executable)
    assert deployment.start_machines("--bootstrap")
    for command in ("volume create jobs", f"device revoke {DEVICE}", "gc jobs"):
        subprocess.run([executable, *command.split()], check=True, capture_output=True)
    if is_upgraded:
        deployment.upgrade_servers()
        assert wait_until(lambda: is_device_stored(deployment))
    deployment.stop_machines()
    print("the stores have the device's name:", is_device_stored(deployment))
    deployment.move_node_directories()
    deployment.executable = EXECUTABLE
    for machine_id in deployment.base_ports:
        deployment.start_machine(machine_id, "--bootstrap")
    get_json("cluster", "rebuild", "--force")
    devices = get_json("device", "list-revoked")["devices"]
    if is_upgraded:
        assert DEVICE in str(devices), devices
    else:
        check_result("the device stays revoked", DEVICE in str(devices), devices)
    deployment.kill_machines()
exit_with_status()
