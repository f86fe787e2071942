"""The processes of the cluster."""

import argparse
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from common import (
    NODES,
    SHARD_COUNT,
    STORES,
    Event,
    get_zone,
    wait_until,
)
from network import PartitionProxy


class Cluster:
    """The nodes, and either three stores or SeaweedFS, as child processes."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.output_directory / "cluster"
        self.executable: Path = options.binary_directory / "lazypage"
        self.stores = ["s3"] if options.weed else STORES
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.random = random.Random(f"{options.seed}/reboots")
        # The probability that a stopped node returns as after a reboot of its machine.
        self.reboot_probability = 0.0
        self.stop_counts: Counter[str] = Counter()
        peer_ports = {name: self.get_port(name) + 1 for name in NODES}
        peer_ports |= {name: self.get_port(name) + 3 for name in STORES if not options.weed}
        self.proxy = PartitionProxy(peer_ports)

    def get_port(self, name: str) -> int:
        return int(self.options.base_port + (40 if name == "s3" else 5 * int(name[-1])))

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def write_config(self) -> None:
        # On the smaller caches, the simulator's 16 databases commit under 10 writes/s.
        cache_bytes = 32 << 20 if self.options.simulator_mode else 256 << 10
        tuning = {
            "retention": '"1s"',
            "lease": f'"{self.options.lease_seconds or 86400}s"',
            "outcome_retention": f'"{self.options.outcome_seconds or 86400}s"',
            "flush_interval": '"1s"',
            "checkpoint_interval": '"2s"',
            "memory_cache_bytes": str(cache_bytes),
            "disk_cache_bytes": str(4 * cache_bytes),
            "placement.dead_node_timeout": '"8s"',
        } | dict(setting.split("=", 1) for setting in self.options.tuning)
        lines = ["version = 1", 'key_dir = "keys"', 'data_dir = "data"']
        lines += [f"shard_count = {SHARD_COUNT}"]
        lines += ["[tuning]", *(f"{key} = {value}" for key, value in tuning.items())]
        lines += ["[store_tuning]", f'dead_timeout = "{self.options.store_dead_seconds}s"']
        for name in NODES if self.options.weed else NODES + STORES:
            lines += [
                "[[machines]]",
                f"id = {name[-1]}",
                'host = "127.0.0.2"',
                'listen = "127.0.0.1"',
                f'device_address = "127.0.0.1:{self.get_port(name)}"',
                f"base_port = {self.get_port(name)}",
                f'roles = ["{name[:-1]}"]',
            ]
            if self.options.zones:
                lines.append(f'zone = "{get_zone(name)}"')
        if self.options.weed:
            lines += [
                "[s3]",
                f'endpoint = "http://127.0.0.1:{self.get_port("s3") + 6}"',
                'region = "us-east-1"',
                'bucket = "bucket"',
                'access_key_id = "test-key"',
                'secret_access_key = "test-secret"',
                "allow_http = true",
            ]
        (self.directory / "cluster.toml").write_text("\n".join(lines) + "\n")

    def start_cluster(self) -> None:
        self.directory.mkdir()
        self.write_config()
        command = [str(self.executable), "cluster", "init", "--config", "cluster.toml"]
        subprocess.run(command, cwd=self.directory, check=True, stdout=subprocess.DEVNULL)
        if self.options.weed:
            self.create_bucket()
        else:
            for name in STORES:
                self.start_server(name)
        for name in NODES:
            self.start_server(name, "--bootstrap")

        def has_distinct_leaders() -> bool:
            shards = self.run_command("cluster", "status").get("shards", [])
            return len({shard["leader"] for shard in shards} & set(NODES)) == SHARD_COUNT

        if not wait_until(lambda: self.is_ready() and has_distinct_leaders(), 60):
            raise RuntimeError(f"the cluster in {self.directory} was not ready within 60 s")

    def create_bucket(self) -> None:
        port = self.get_port("s3")
        credentials = [{"accessKey": "test-key", "secretKey": "test-secret"}]
        actions = ["Admin", "Read", "Write", "List"]
        identities = [{"name": "test", "actions": actions, "credentials": credentials}]
        self.get_data_directory("s3").mkdir(parents=True)
        identities_path = self.get_data_directory("s3") / "identities.json"
        identities_path.write_text(json.dumps({"identities": identities}))
        self.start_server("s3")
        if not wait_until(lambda: self.is_server_ready("s3"), 60):
            raise RuntimeError(f"SeaweedFS did not listen on port {port + 6} within 60 s")
        addresses = [
            f"-master=127.0.0.1:{port}.{port + 1}",
            f"-filer=127.0.0.1:{port + 4}.{port + 5}",
        ]
        subprocess.run(
            [self.options.weed, "shell", *addresses],
            input=b"s3.bucket.create -name bucket\n",
            capture_output=True,
            check=True,
            timeout=60,
        )

    def start_server(self, name: str, *flags: str) -> None:
        directory = self.directory
        command = [str(self.executable), "serve", "--config", "cluster.toml", "--machine", name[-1]]
        if name == "s3":
            directory = self.get_data_directory(name)
            command = [str(self.options.weed), "server", "-dir=.", "-ip=127.0.0.1"]
            command += ["-ip.bind=127.0.0.1", "-master.telemetry=false", "-volume.max=16"]
            command += ["-master.volumeSizeLimitMB=256", "-volume.minFreeSpace=0", "-s3"]
            command += ["-s3.config=identities.json", "-s3.port.iceberg=0"]
            command += ["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
            for index, role in enumerate(["master", "volume", "filer", "s3"]):
                port = self.get_port(name) + 2 * index
                command += [f"-{role}.port={port}", f"-{role}.port.grpc={port + 1}"]
        with (self.directory / f"{name}.log").open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command, *flags], cwd=directory, stdout=log_file, stderr=log_file
            )
        self.proxy.register_process(name, self.processes[name].pid)

    def stop_servers(self, names: Iterable[str], signal_number: int = signal.SIGKILL) -> None:
        """A reboot deletes a node's sync record, and the restart of a process keeps it."""
        processes = {name: self.processes.pop(name) for name in sorted(names)}
        for process in processes.values():
            process.send_signal(signal_number)
        for name, process in processes.items():
            process.wait()
            if name in NODES and (record_path := self.find_sync_record(name)):
                is_reboot = self.random.random() < self.reboot_probability
                self.stop_counts["node reboots" if is_reboot else "node process restarts"] += 1
                if is_reboot:
                    record_path.unlink()

    def find_sync_record(self, node: str) -> Path | None:
        with contextlib.suppress(FileNotFoundError):
            log_status = (self.get_data_directory(node) / "log").stat()
            pattern = f"lazypage-{os.getuid()}/*-{log_status.st_dev}-{log_status.st_ino}"
            return next(Path("/dev/shm").glob(pattern), None)
        return None

    def is_server_ready(self, name: str) -> bool:
        port = self.get_port(name) + (6 if name == "s3" else 2 if name in NODES else 4)
        try:
            with socket.create_connection(("127.0.0.1", port), timeout=1) as connection:
                path = "/status" if name == "s3" else "/health/ready"
                connection.sendall(f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode())
                return b" 200 " in connection.recv(64)
        except OSError:
            return False

    def is_ready(self) -> bool:
        return all(map(self.is_server_ready, NODES + self.stores))

    def run_command(
        self, *arguments: str, timeout: str = "3s", config_path: Path | None = None
    ) -> Event:
        config_path = config_path or self.directory / "client.toml"
        command = [
            str(self.executable),
            "--config",
            str(config_path),
            "--json",
            "--timeout",
            timeout,
        ]
        try:
            output = subprocess.run([*command, *arguments], capture_output=True, timeout=120)
        except subprocess.TimeoutExpired:
            return {"error": "CommandTimeout", "message": f"{arguments} ran for 120 s"}
        result: Event = json.loads(output.stdout or '{"error": "NoOutput"}')
        return result
