"""`lazypage serve` processes on loopback, which store their objects in `s3_mock.py`."""

import argparse
import atexit
import collections
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

PORTS_PER_MACHINE = 5
url_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
signal.signal(signal.SIGTERM, lambda *arguments: sys.exit(143))


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--base-port", type=int, default=14000, help="the first of 40 ports")
    return parser


def wait_until(predicate: Callable[[], object], timeout_s: float = 180) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.2)


def wait_until_constant(read_value: Callable[[], object], duration_s: float) -> None:
    """Waits until `read_value` has returned one value for `duration_s`."""
    value, change_time = read_value(), time.monotonic()
    while time.monotonic() - change_time < duration_s:
        time.sleep(0.5)
        if (new_value := read_value()) != value:
            value, change_time = new_value, time.monotonic()


def read_url(port: int, path: str) -> str:
    """Returns an empty string if the request fails."""
    try:
        with url_opener.open(f"http://127.0.0.1:{port}{path}", timeout=20) as reply:
            return str(reply.read().decode()) or "ok"
    except OSError:
        return ""


class Bucket:
    """An `s3_mock.py` process."""

    def __init__(self, port: int) -> None:
        self.port = port
        mock_path = Path(__file__).with_name("s3_mock.py")
        self.process = subprocess.Popen([sys.executable, mock_path, str(port)])
        atexit.register(self.close)
        wait_until(lambda: read_url(port, "/control"))

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    def set_delay(self, delay_ms: int) -> None:
        read_url(self.port, f"/control?delay_ms={delay_ms}")

    def get_counts(self) -> collections.Counter[str]:
        return collections.Counter(json.loads(read_url(self.port, "/control")))


class Cluster:
    def __init__(
        self,
        options: argparse.Namespace,
        shard_count: int,
        tuning: str = "",
        machine_count: int = 3,
    ) -> None:
        self.machine_ids = range(1, machine_count + 1)
        self.base_port, self.shard_count = options.base_port, shard_count
        self.executable = options.binary_directory.resolve() / "lazypage"
        self.directory = Path(tempfile.mkdtemp())
        self.cluster_path = self.directory / "cluster.toml"
        self.client_path = self.directory / "client.toml"
        self.processes: list[subprocess.Popen[bytes]] = []
        os.environ["XDG_CACHE_HOME"] = str(self.directory)
        self.bucket = Bucket(self.base_port)
        atexit.register(self.close)
        self.start_machines(tuning, "--bootstrap")

    def get_port(self, machine_id: int) -> int:
        return int(self.base_port + PORTS_PER_MACHINE * machine_id)

    def start_machines(self, tuning: str, *flags: str) -> None:
        machines = ", ".join(
            f'{{ id = {machine_id}, host = "127.0.0.1", base_port = {self.get_port(machine_id)} }}'
            for machine_id in self.machine_ids
        )
        self.cluster_path.write_text(f"""
            shard_count = {self.shard_count}
            machines = [{machines}]
            [tuning]
            {tuning}
            [s3]
            endpoint = "http://127.0.0.1:{self.base_port}"
            region = "test"
            bucket = "bucket"
            prefix = "prefix"
            access_key_id = "dummy"
            secret_access_key = "dummy"
            allow_http = true""")
        command = [self.executable, "cluster", "init", "--config", self.cluster_path]
        subprocess.run(command, cwd=self.directory, capture_output=True, check=True)
        for machine_id in self.machine_ids:
            command = [self.executable, "serve", "--config", self.cluster_path, *flags]
            with open(self.directory / f"machine{machine_id}.log", "a") as log_file:
                command.append(f"--machine={machine_id}")
                self.processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))
        health_ports = [self.get_port(machine_id) + 2 for machine_id in self.machine_ids]
        wait_until(lambda: all(read_url(port, "/health/ready") for port in health_ports))

    def stop_machines(self, signal_number: int) -> None:
        for process in self.processes:
            process.send_signal(signal_number)
        while self.processes:
            self.processes.pop().wait()

    def restart_machines(self, tuning: str = "", keeps_caches: bool = False) -> None:
        """Returns when no leader moves and no layer is read."""
        self.stop_machines(signal.SIGTERM)
        for path in [] if keeps_caches else self.directory.glob("data/node*/cache"):
            shutil.rmtree(path)
        self.start_machines(tuning)
        wait_until_constant(lambda: self.get_json("cluster", "status")["shards"], 4)
        self.wait_until_layers_idle(2)

    def close(self) -> None:
        self.stop_machines(signal.SIGKILL)
        self.bucket.close()
        shutil.rmtree(self.directory, ignore_errors=True)

    def set_s3_delay(self, delay_ms: int) -> None:
        self.bucket.set_delay(delay_ms)

    def get_s3_counts(self) -> collections.Counter[str]:
        return self.bucket.get_counts()

    def wait_until_layers_idle(self, duration_s: float) -> None:
        def count_requests() -> int:
            counts = self.get_s3_counts()
            return counts["get:layers"] + counts["put:layers"]

        wait_until_constant(count_requests, duration_s)

    def get_json(self, *arguments: object) -> Any:
        command = [self.executable, *map(str, arguments), "--json", "--config", self.client_path]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    def measure_call(self, label: str, function: Callable[[], object]) -> None:
        """Prints the duration of `function`, and what the servers read from layers."""
        before, start_time = self.get_s3_counts(), time.monotonic()
        function()
        elapsed_s, counts = time.monotonic() - start_time, self.get_s3_counts() - before
        request_count, kilobytes = counts["get:layers"], counts["get:layers:bytes"] // 1000
        print(f"  {label}: {elapsed_s:.2f} s, {request_count} GETs, {kilobytes} KB", flush=True)
