"""Fixtures for the operator's procedures: a cluster of `lazypage serve` processes, and release 0.1.0."""

import json
import os
import subprocess
import sys
import tempfile
import urllib.request
import uuid
from pathlib import Path

from support import (
    EXECUTABLE,
    PORTS_PER_NODE,
    cleanup_stack,
    describe_exit,
    reserve_ports,
    run_lazypage,
    wait_until,
)

MACHINES_PER_PORT_BLOCK = 4
NODE_METRICS_PORT_OFFSET = 2
url_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_release_directory():
    """Returns the directory with `lazypage`, `liblazypage_sqlite.so` and `packages/` of 0.1.0."""
    return Path(os.environ["CASE_RELEASE_DIRECTORY"]).resolve()


def run_release_program(source, *arguments):
    """Runs the Python `source` with the package of release 0.1.0, and returns its output."""
    environment = {**os.environ, "PYTHONPATH": str(get_release_directory() / "packages")}
    command = [sys.executable, "-c", source, *map(str, arguments)]
    return subprocess.run(
        command, env=environment, stdout=subprocess.PIPE, text=True, check=True, timeout=90
    ).stdout


class Deployment:
    """One `lazypage serve` process for each machine of a cluster.toml. Sets $LAZYPAGE_CONFIG.

    `tables` is TOML text, such as a `[tuning]` table. With `s3_mock`, no machine runs a store.
    """

    def __init__(self, machine_count=3, shard_count=1, tables="", s3_mock=None, executable=None):
        self.directory = self.data_directory = Path(tempfile.mkdtemp())
        self.cluster_path = self.directory / "cluster.toml"
        self.client_path = self.directory / "client.toml"
        self.executable, self.shard_count, self.tables = (
            executable or EXECUTABLE,
            shard_count,
            tables,
        )
        self.base_ports, self.processes, self.next_machine_id = {}, {}, 1
        if s3_mock:
            self.tables += f"""
                [s3]
                endpoint = "http://127.0.0.1:{s3_mock.server_port}"
                region = "test"
                bucket = "bucket"
                prefix = "prefix"
                access_key_id = "dummy"
                secret_access_key = "dummy"
                allow_http = true"""
        for _ in range(machine_count):
            self.add_machine()
        self.base_port = self.base_ports[1]
        os.environ["LAZYPAGE_CONFIG"] = str(self.client_path)
        cleanup_stack.callback(self.kill_machines)

    def create_path(self):
        """Returns a path that does not exist yet."""
        return self.directory / uuid.uuid4().hex[:12]

    def add_machine(self):
        """Adds a machine to cluster.toml, runs `cluster init`, and returns the machine's id."""
        machine_id, self.next_machine_id = self.next_machine_id, self.next_machine_id + 1
        block_index = (machine_id - 1) % MACHINES_PER_PORT_BLOCK
        if block_index == 0:
            self.first_block_port = reserve_ports()
        self.base_ports[machine_id] = self.first_block_port + PORTS_PER_NODE * block_index
        self.initialize_cluster()
        return machine_id

    def write_cluster_file(self):
        machines = ", ".join(
            f'{{ id = {machine_id}, host = "127.0.0.1", base_port = {port} }}'
            for machine_id, port in self.base_ports.items()
        )
        path = self.create_path()  # A starting server must not read a partial file.
        path.write_text(
            f"shard_count = {self.shard_count}\nmachines = [{machines}]\n{self.tables}\n"
        )
        path.rename(self.cluster_path)

    def initialize_cluster(self):
        self.write_cluster_file()
        command = [self.executable, "cluster", "init", "--config", self.cluster_path]
        subprocess.run(command, cwd=self.directory, capture_output=True, check=True)

    def start_machine(self, machine_id, *flags):
        command = [self.executable, "serve", "--config", self.cluster_path, *flags]
        with open(self.directory / f"machine{machine_id}.log", "a") as log_file:
            self.processes[machine_id] = subprocess.Popen(
                [*command, f"--machine={machine_id}"], stdout=log_file, stderr=log_file
            )

    def start_machines(self, *flags, timeout=40):
        """Starts every machine, and returns whether all became ready within `timeout` seconds."""
        for machine_id in self.base_ports:
            self.start_machine(machine_id, *flags)
        return self.wait_until_ready(timeout=timeout)

    def is_node_ready(self, machine_id):
        port = self.base_ports[machine_id] + NODE_METRICS_PORT_OFFSET
        try:
            url_opener.open(f"http://127.0.0.1:{port}/health/ready", timeout=2).close()
        except OSError:
            return False
        return True

    def wait_until_ready(self, *machine_ids, timeout=40):
        machine_ids = machine_ids or list(self.processes)
        return wait_until(lambda: all(map(self.is_node_ready, machine_ids)), timeout)

    def stop_machines(self, *machine_ids):
        """Sends SIGTERM to `machine_ids`, by default to all machines, and waits for their exit."""
        processes = [self.processes.pop(key) for key in machine_ids or list(self.processes)]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()

    def kill_machines(self, *machine_ids):
        for machine_id in machine_ids or self.processes:
            self.processes[machine_id].kill()
        self.stop_machines(*machine_ids)

    def move_node_directories(self, *machine_ids):
        """Moves the directories of the stopped nodes `machine_ids`, by default of all, away."""
        output_directory = Path(tempfile.mkdtemp(dir=self.directory))
        for name in (f"node{machine_id}" for machine_id in machine_ids or self.base_ports):
            (self.directory / "data" / name).rename(output_directory / name)

    def upgrade_servers(self):
        """Stops all servers, and starts them with the current executable."""
        self.stop_machines()
        self.executable = EXECUTABLE
        assert self.start_machines(), "the upgraded servers are not ready"

    def run_client(self, *arguments, **options):
        return run_lazypage("--config", self.client_path, *arguments, **options)

    def run_sql(self, volume, sql, *flags, **options):
        """Runs `sql` on a new replica. Returns its rows, or a description of the failure."""
        replica_directory = tempfile.mkdtemp(dir=self.directory)
        arguments = ("sql", volume, sql, "--json", "--replica", replica_directory, *flags)
        result = self.run_client(*arguments, **options)
        return describe_exit(result) if result.returncode else json.loads(result.stdout)["rows"]
