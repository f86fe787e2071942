"""Input: the administrator's client.toml has leaked, so the operator creates an admin token with
another name, and runs `device revoke admin`. A later backup is restored by the steps of
deployment.md, with the client.toml that `cluster init` writes.
Expected: the volumes are restored, and `admin` stays revoked (O17, O18).
bb9feb3: `cluster init` always uses the name `admin`. `restore-volumes` stops at "device "admin" cannot
revoke itself", and imports nothing, however often it is repeated.
"""

import os
import subprocess
from pathlib import Path

from support import EXECUTABLE, check_result, describe_exit, exit_with_status, get_json
from support.deployment import Deployment

SCRIPT_DIRECTORY = Path("deploy").resolve()
os.environ["PATH"] = f"{EXECUTABLE.parent}:{os.environ['PATH']}"


def create_operator_token() -> str:
    return get_json("token", "create", "--volume=*", "--access=admin", "--device=operator")["token"]


for name, device in (("control: a tablet is revoked", "tablet"), ("admin is revoked", "admin")):
    source = Deployment()
    assert source.start_machines("--bootstrap")
    os.environ["LAZYPAGE_TOKEN"] = create_operator_token()
    source.run_client("volume", "create", "jobs", check=True)
    source.run_client("device", "revoke", device, check=True)
    backup_directory = source.create_path()
    subprocess.run([SCRIPT_DIRECTORY / "back-up-volumes", backup_directory], check=True)
    source.kill_machines()
    del os.environ["LAZYPAGE_TOKEN"]

    target = Deployment()
    assert target.start_machines("--bootstrap")
    command = [SCRIPT_DIRECTORY / "restore-volumes", backup_directory]
    result = subprocess.run(command, capture_output=True, text=True)
    os.environ["LAZYPAGE_TOKEN"] = create_operator_token()
    volumes = [volume["name"] for volume in get_json("volume", "list")["volumes"]]
    revoked = [entry["device"] for entry in get_json("device", "list-revoked")["devices"]]
    check_result(
        f"{name}: the volume and the revocation are restored",
        (volumes, revoked) == (["jobs"], [device]),
        f"{describe_exit(result)}; volumes {volumes}, revoked {revoked}",
    )
    target.kill_machines()
    del os.environ["LAZYPAGE_TOKEN"]
exit_with_status()
