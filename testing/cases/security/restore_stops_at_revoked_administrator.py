"""Input: the administrator's client.toml has leaked, so the operator creates an admin token with
another name, and runs `device revoke admin`. A later backup is restored by the steps of
backup.md, with the client.toml that `cluster init` writes.
Expected: the volumes are restored, and `admin` stays revoked (O17, O18).
bb9feb3: `cluster init` always uses the name `admin`. The restore script stops at "device "admin" cannot
revoke itself", and imports nothing, however often it is repeated.
"""

import os

from support import check_result, describe_exit, exit_with_status, get_json
from support.backup import run_backup, run_restore
from support.deployment import Deployment


def create_operator_token() -> str:
    return get_json("token", "create", "--volume=*", "--access=admin", "--device=operator")["token"]


for name, device in (("control: a tablet is revoked", "tablet"), ("admin is revoked", "admin")):
    source = Deployment()
    assert source.start_machines("--bootstrap")
    os.environ["LAZYPAGE_TOKEN"] = create_operator_token()
    source.run_client("volume", "create", "jobs", check=True)
    source.run_client("device", "revoke", device, check=True)
    backup_directory = source.create_path()
    run_backup(backup_directory).check_returncode()
    source.kill_machines()
    del os.environ["LAZYPAGE_TOKEN"]

    target = Deployment()
    assert target.start_machines("--bootstrap")
    result = run_restore(backup_directory)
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
