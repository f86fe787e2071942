"""Input: cluster.toml has the `browser_certificate` line of security.md, with `chain.pem` and `key.pem`
beside it. `serve` runs in another working directory, as under deploy/lazypage.service. The two files
are then renewed.
Expected: "Relative paths start from this file's directory" (operations.md, cli.md). The node starts,
and presents the renewed certificate (A10).
bb9feb3: `with_base_directory` and `load_node_config` resolve only `key_dir` and `data_dir`. The node
exits with "cannot listen on device_listen ...: chain.pem: No such file or directory".
"""

import shutil
import ssl
from pathlib import Path

from support import check_result, exit_with_status, run_lazypage, wait_until
from support.deployment import Deployment


def renew_certificate(deployment: Deployment) -> bytes:
    """Writes a new `chain.pem` and `key.pem`, and returns the certificate in DER."""
    key_directory = deployment.create_path()
    run_lazypage("keys", "--key-dir", key_directory, "generate", check=True)
    for file_name in ("chain.pem", "key.pem"):
        shutil.copy(key_directory / "device-server.pem", deployment.directory / file_name)
    text = (key_directory / "device-server.pem").read_text()
    return ssl.PEM_cert_to_DER_cert(text.split(ssl.PEM_FOOTER)[0] + ssl.PEM_FOOTER)


def fetch_certificate(port: int) -> bytes:
    return ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate(("127.0.0.1", port)))


for name in ("control: absolute paths", "relative paths"):
    deployment = Deployment(machine_count=1)
    renew_certificate(deployment)
    base = deployment.directory if name.startswith("control") else Path()
    files = f'certificate_file = "{base / "chain.pem"}", key_file = "{base / "key.pem"}"'
    deployment.tables = f"[tuning]\nbrowser_certificate = {{ {files} }}"
    deployment.write_cluster_file()
    is_ready = deployment.start_machines("--bootstrap", timeout=15)
    expected = renew_certificate(deployment)
    check_result(
        f"{name}: the node starts, and reloads the certificate",
        is_ready and wait_until(lambda: fetch_certificate(deployment.base_port) == expected),
        (deployment.directory / "machine1.log").read_text().splitlines()[-1],
    )
    deployment.kill_machines()
exit_with_status()
