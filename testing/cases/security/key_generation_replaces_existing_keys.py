"""Input: `cluster init` runs again, as operations.md requires to renew client.toml, on a key directory
that lacks one file. security.md lists `device-server.pem`, `peer.pem` and `token-keys.toml` as
needed only by the servers. In a further variant the directory is complete, and the administrator's
token key has been rotated as security.md describes.
Expected: "it keeps the keys": no existing key file changes, and if the command exits 0, its
client.toml works (A10, A11).
bb9feb3: it exits 0 each time. `generate_keys` overwrites `device-roots.pem`, `peer-roots.pem` or
`token-issuer.pem`, of which no other copy exists. After the rotation, `write_admin_config` replaces
a working client.toml by one whose token is signed by the removed key.
"""

import re
import shutil
from pathlib import Path

from support import (
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    wait_until,
)
from support.deployment import Deployment


def check_renewal(name: str, directory: Path) -> None:
    """Runs `cluster init` on the files in `directory`, and checks the keys and client.toml."""
    contents = {path: path.read_bytes() for path in (directory / "keys").iterdir()}
    client_path = directory / "client.toml"
    run_lazypage("volume", "list", "--config", client_path, check=True)
    flags = ("--config", directory / "cluster.toml", "--output", client_path)
    renewal = run_lazypage("cluster", "init", *flags)
    replaced = [path.name for path, content in contents.items() if path.read_bytes() != content]
    listing = run_lazypage("volume", "list", "--config", client_path, "--timeout=5s")
    check_result(
        f"{name}: the keys are kept, and client.toml works",
        not replaced and listing.returncode == 0,
        f"exit {renewal.returncode}, replaced {replaced}; volume list: {describe_exit(listing)}",
    )


deployment = Deployment()
assert deployment.start_machines("--bootstrap")
key_directory = deployment.directory / "keys"
for absent_file in (None, "device-server.pem", "peer.pem", "token-keys.toml"):
    admin_directory = deployment.create_path()
    shutil.copytree(key_directory, admin_directory / "keys")
    for path in (deployment.cluster_path, deployment.client_path):
        shutil.copy(path, admin_directory)
    if absent_file:
        (admin_directory / "keys" / absent_file).unlink()
    check_renewal(
        f"without {absent_file}" if absent_file else "control: all files", admin_directory
    )

keys_command, issuer_path = ("keys", "--key-dir", key_directory), deployment.create_path()
old_id = get_json(*keys_command, "list-issuers")["issuers"][0]["id"]
get_json(*keys_command, "add-issuer", "--max-access=admin", "--output", issuer_path)
token_flags = ("--volume=*", "--access=admin", "--issuer-key", issuer_path)
token = get_json("token", "create", *token_flags)["token"]
run_lazypage(*keys_command, "remove-issuer", old_id, check=True)
text = re.sub(r"(?m)^token = .*$", f'token = "{token}"', deployment.client_path.read_text())
deployment.client_path.write_text(text)
log_paths = list(deployment.directory.glob("machine*.log"))
assert wait_until(lambda: all("reloaded the token keys" in it.read_text() for it in log_paths))
check_renewal("after a rotation of the token key", deployment.directory)
exit_with_status()
