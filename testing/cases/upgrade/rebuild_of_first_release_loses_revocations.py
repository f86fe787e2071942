"""Input: release 0.1.0 revokes a device. All nodes lose their disks, and this release rebuilds.
Expected: the device stays revoked (O13, A9). The rebuild requires the list of revoked devices, unless
the nodes were upgraded before the loss.
270b0c88: release 0.1.0 keeps its revocations only on the nodes' disks, and the rebuild drops them.
"""

import subprocess

from support import EXECUTABLE, check_result, exit_with_status, get_json, wait_until
from support.deployment import Deployment, get_release_directory

DEVICE = "stolen-tablet"


def is_text_stored(deployment: Deployment, text: str) -> bool:
    paths = (deployment.directory / "data").glob("store*/objects/*")
    try:
        return any(text.encode() in path.read_bytes() for path in paths if not path.suffix)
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
        assert wait_until(lambda: is_text_stored(deployment, "complete-revocations"), 30)
    deployment.stop_machines()
    print("the stores have the device's name:", is_text_stored(deployment, DEVICE))
    deployment.move_node_directories()
    deployment.executable = EXECUTABLE
    for machine_id in deployment.base_ports:
        deployment.start_machine(machine_id, "--bootstrap")
    if not is_upgraded:
        result = deployment.run_client("cluster", "rebuild", "--force")
        is_refused = result.returncode == 1 and "--revoked-device" in result.stderr
        check_result("a rebuild without the list is refused", is_refused, result.stderr)
    flags = [] if is_upgraded else [f"--revoked-device={DEVICE}"]
    get_json("cluster", "rebuild", "--force", *flags)
    devices = get_json("device", "list-revoked")["devices"]
    if is_upgraded:
        assert DEVICE in str(devices), devices
    else:
        check_result("the device stays revoked", DEVICE in str(devices), devices)
    deployment.kill_machines()
exit_with_status()
