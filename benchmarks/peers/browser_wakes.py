"""Usage: unshare --net python3 browser_wakes.py DEVICE_COUNT WAKE_COUNT [CHROMIUM_FLAG...]

Measures the wake cycle of morning.toml in Chromium, on the bad link, in `checked` mode. Each device
has a link and a Chromium of its own. Before each of its WAKE_COUNT wakes it reloads the tab, and
closes all connections. The flag --disable-quic measures HTTP/2. Needs `lazypage`, openssl and node
on PATH, and the browser package built and installed in bindings/browser.
"""

import base64
import contextlib
import hashlib
import json
import math
import pathlib
import socket
import subprocess
import sys
import tempfile
import time
from typing import Any

from database import SCHEMA, create_database
from link import SERVER_ADDRESS
from processes import run_command, run_process, start_server

DIRECTORY = pathlib.Path(__file__).resolve().parent
DEVICE_SCRIPT = DIRECTORY.parents[1] / "bindings/browser/tests/wakes.js"
HOST_NAME = "node.test"
ROW_COUNT = 50_000
BASE_PORTS = [7400, 7410, 7420]
DEVICE_START_INTERVAL_S = 2


def create_certificate(directory: pathlib.Path) -> str:
    """Writes a chain as large as a public authority's, and returns the hash of its key."""
    issuer = "-CA {0}.pem -CAkey {0}.key"
    for name, options in [
        ("root", "-newkey rsa:4096"),
        ("intermediate", f"-newkey rsa:2048 {issuer.format('root')}"),
        ("leaf", f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 {issuer.format('intermediate')}"),
    ]:
        command = f"openssl req -x509 -nodes -keyout {name}.key -out {name}.pem -subj /CN={name}"
        # The comment stands for the URLs and the signed timestamps of a public certificate.
        extensions = f"-addext subjectAltName=DNS:{HOST_NAME} -addext nsComment={'x' * 300}"
        run_command(f"{command} {options} {extensions}".split(), directory)
    chain = [(directory / f"{name}.pem").read_text() for name in ("leaf", "intermediate")]
    (directory / "chain.pem").write_text("".join(chain))
    command = "openssl pkey -in leaf.key -pubout -outform DER"
    public_key = subprocess.check_output(command.split(), cwd=directory)
    return base64.b64encode(hashlib.sha256(public_key).digest()).decode()


def start_cluster(stack: contextlib.ExitStack, directory: pathlib.Path) -> None:
    files = f'certificate_file = "{directory}/chain.pem", key_file = "{directory}/leaf.key"'
    config = f"[tuning]\nbrowser_certificate = {{ {files} }}\n"
    for machine_id, port in enumerate(BASE_PORTS, 1):
        config += (
            f'[[machines]]\nid = {machine_id}\nhost = "{SERVER_ADDRESS}"\nbase_port = {port}\n'
        )
    (directory / "cluster.toml").write_text(config)
    run_command(["lazypage", "cluster", "init", "--config", "cluster.toml"], directory)
    for machine_id, port in enumerate(BASE_PORTS, 1):
        command = f"lazypage serve --config cluster.toml --machine {machine_id} --bootstrap"
        start_server(stack, command.split(), directory, port)


def run_lazypage(directory: pathlib.Path, *arguments: str) -> Any:
    command = ["lazypage", "--json", "--config", "client.toml", *arguments]
    return json.loads(subprocess.check_output(command, cwd=directory))


def run_devices(directory: pathlib.Path, device_count: int, plan: dict[str, Any]) -> list[Any]:
    """Returns the result of every wake."""
    (directory / "plan.json").write_text(json.dumps(plan))
    log_paths = [directory / f"device{index}.log" for index in range(device_count)]
    with contextlib.ExitStack() as stack:
        processes = []
        for index, log_path in enumerate(log_paths):
            link = [sys.executable, str(DIRECTORY / "link.py"), str(index)]
            command = [*link, "node", str(DEVICE_SCRIPT), "plan.json", str(index)]
            processes.append(stack.enter_context(run_process(command, log_path)))
            time.sleep(DEVICE_START_INTERVAL_S)
        for process, log_path in zip(processes, log_paths, strict=True):
            if process.wait() != 0:
                raise RuntimeError(f"a device failed: {log_path.read_text()}")
    lines = [line for path in log_paths for line in path.read_text().splitlines()]
    return [json.loads(line.removeprefix("WAKE")) for line in lines if line.startswith("WAKE")]


def print_percentiles(name: str, wakes: list[Any]) -> None:
    """A wake without an acknowledgement counts as infinite."""
    durations = sorted(wake.get("firstAckMs", math.inf) for wake in wakes)
    if durations:
        ranks = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1}
        figures = [
            f"{label} {durations[math.ceil(rank * len(durations)) - 1]:.0f}"
            for label, rank in ranks.items()
        ]
        print(f"{name}: {len(durations)} wakes, ms to the first ack: {', '.join(figures)}")


def main() -> None:
    device_count, wake_count, flags = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("run this in a new network namespace: unshare --net")
    commands = f"link set lo up\naddress add {SERVER_ADDRESS}/32 dev lo\n"
    subprocess.run(["ip", "-batch", "-"], input=commands.encode(), check=True)
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        flags.append(f"--ignore-certificate-errors-spki-list={create_certificate(directory)}")
        flags.append(
            f"--host-resolver-rules=MAP {HOST_NAME} {SERVER_ADDRESS}, MAP * ~NOTFOUND, "
            "EXCLUDE 127.0.0.1"
        )
        # HTTP/3 needs a public authority, unless this flag names the host. It names an unused port,
        # so Chromium still has to discover HTTP/3, and races it with TCP.
        flags.append(f"--origin-to-force-quic-on={HOST_NAME}:1")
        start_cluster(stack, directory)
        create_database(directory / "field.db", ROW_COUNT)
        run_lazypage(directory, "import", "field.db", "field")
        token = run_lazypage(directory, "token", "create", "--volume=field", "--access=submit")
        endpoints = [f"{HOST_NAME}:{port}" for port in BASE_PORTS]
        plan = {
            "replicaOptions": {"volume": "field", "endpoints": endpoints, "token": token["token"]},
            "flags": flags,
            "wakeCount": wake_count,
            "transactions": SCHEMA["transactions"],
            "mix": SCHEMA["mixes"]["job_update"],
        }
        wakes = run_devices(directory, device_count, plan)
        sql = "SELECT count(*) FROM job_event WHERE event_uuid LIKE 'browser%'"
        [[commit_count]] = run_lazypage(directory, "sql", "field", sql, "--replica=check")["rows"]
    for wake in wakes:
        print("WAKE", json.dumps(wake), file=sys.stderr)
    print_percentiles("all", wakes)
    print_percentiles("warm", [wake for wake in wakes if not wake["isCold"]])
    print_percentiles("cold", [wake for wake in wakes if wake["isCold"]])
    acknowledged_count = sum(wake["acknowledgedCount"] for wake in wakes)
    print(f"{acknowledged_count} acknowledged writes, {commit_count} in the volume")
    sys.exit(acknowledged_count != commit_count)


if __name__ == "__main__":
    main()
