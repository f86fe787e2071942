"""Input: `admin` is revoked in a backup. The operator restores it with a valid admin token of
another name in client.toml. The issuer key has been rotated, or (control) is as new.
Expected: the volume is restored (O17, O18).
6876c5a: the restore script replaces the valid token by one from token-issuer.pem, which the nodes
refuse. It imports nothing. bb9feb3 passes.
"""

import re

from support import (
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
)
from support.backup import run_backup, run_restore
from support.deployment import Deployment


def start_deployment(variant: str) -> Deployment:
    """Starts a cluster whose client.toml has a valid admin token of the device `operator`."""
    deployment = Deployment()
    keys_command = ("keys", "--key-dir", deployment.directory / "keys")
    old_id = get_json(*keys_command, "list-issuers")["issuers"][0]["id"]
    flags = ["--volume=*", "--access=admin", "--device=operator"]
    if variant == "rotated key":
        issuer_path = deployment.create_path()
        get_json(*keys_command, "add-issuer", "--max-access=admin", "--output", issuer_path)
        run_lazypage(*keys_command, "remove-issuer", "--", old_id, check=True)
        flags.append(f"--issuer-key={issuer_path}")
    token, path = get_json("token", "create", *flags)["token"], deployment.client_path
    path.write_text(re.sub(r"(?m)^token = .*$", f'token = "{token}"', path.read_text()))
    assert deployment.start_machines("--bootstrap")
    return deployment


source = start_deployment("control")
source.run_client("volume", "create", "jobs", check=True)
source.run_client("device", "revoke", "admin", check=True)
backup_directory = source.create_path()
run_backup(backup_directory).check_returncode()
source.kill_machines()

for variant in ("control", "rotated key"):
    target = start_deployment(variant)
    result = run_restore(backup_directory)
    volumes = [volume["name"] for volume in get_json("volume", "list")["volumes"]]
    check_result(f"{variant}: the volume is restored", volumes == ["jobs"], describe_exit(result))
    target.kill_machines()
exit_with_status()
