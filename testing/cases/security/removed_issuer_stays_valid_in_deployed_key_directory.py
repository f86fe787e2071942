"""Input: the key directory has the owner and modes of deployment.md (root:GROUP, 0640), and the nodes run as
an unprivileged user of that group. Root runs `keys remove-issuer` in that directory. In the control, root then
repeats the chmod of deployment.md.
Expected: the nodes refuse the removed key's tokens, or the command fails (A10).
bb9feb3: the command exits 0, and replaces token-keys.toml with mode 0600. The nodes cannot read it, keep the
old keys, and accept the removed key's tokens.
Requires root, to start the nodes as user 65534.
"""

import subprocess
import time

from support import (
    EXECUTABLE,
    NODE_COUNT,
    S3Cluster,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    start_s3_mock,
)

SERVICE_ID, EXIT_TOKEN = 65534, 7
cluster = S3Cluster(start_s3_mock())
key_flags, issuer_path = ("--key-dir", cluster.directory / "keys"), cluster.directory / "issuer.pem"


def apply_deployment_modes():
    subprocess.run(["chown", "-R", f"root:{SERVICE_ID}", cluster.directory / "keys"], check=True)
    subprocess.run(["chmod", "-R", "u=rwX,g=rX,o=", cluster.directory / "keys"], check=True)


key_id = get_json("keys", "add-issuer", "--max-access=write", "--output", issuer_path, *key_flags)[
    "id"
]
token_flags = ("--volume=jobs", "--access=write", "--device=device_a", "--issuer-key", issuer_path)
token = get_json("token", "create", *token_flags)["token"]
lines = (cluster.directory / "client.toml").read_text().splitlines()
config_path = cluster.directory / "device.toml"
config_path.write_text(
    "\n".join(f'token = "{token}"' if line.startswith("token =") else line for line in lines)
)
device_flags = ("--config", config_path, "--replica", cluster.directory / "replica")
apply_deployment_modes()
cluster.directory.chmod(0o755)
subprocess.run(["install", "-d", "-o", str(SERVICE_ID), cluster.directory / "data"], check=True)
for machine_id in range(1, NODE_COUNT + 1):
    command = [
        EXECUTABLE,
        "serve",
        "--config",
        cluster.cluster_path,
        "--bootstrap",
        f"--machine={machine_id}",
    ]
    options = {
        "user": SERVICE_ID,
        "group": SERVICE_ID,
        "extra_groups": [],
        "stderr": subprocess.DEVNULL,
    }
    cluster.processes.append(subprocess.Popen(command, **options))
assert cluster.run_client("volume", "create", "jobs").returncode == 0
run_lazypage("sql", "jobs", "CREATE TABLE job(status)", *device_flags, check=True)
removal = run_lazypage("keys", "remove-issuer", key_id, *key_flags)
for name in ("after remove-issuer", "control: after chmod"):
    time.sleep(4)  # Nodes reload the keys every second.
    result = run_lazypage("sql", "jobs", "INSERT INTO job VALUES (1)", *device_flags)
    check_result(name, removal.returncode or result.returncode == EXIT_TOKEN, describe_exit(result))
    apply_deployment_modes()
exit_with_status()
