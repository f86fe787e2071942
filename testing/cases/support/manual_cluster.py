"""Fixtures: a cluster whose processes and disks are controlled one by one, and S3 endpoints."""

import json
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import lazypage
from support import (
    EXECUTABLE,
    PORTS_PER_NODE,
    S3Handler,
    cleanup_stack,
    describe_exit,
    reserve_ports,
    run_lazypage,
    start_s3_mock,
    wait_until,
)

NODE_IDS = (1, 2, 3)


class HookedS3Handler(S3Handler):
    def handle_request(self):
        if status := self.server.request_hook(self.command, self.path):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(status)
            self.send_header("Content-Length", 0)
            self.end_headers()
        else:
            super().handle_request()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request


def start_s3_endpoint(shared_with=None):
    """Returns an S3 mock, with the bucket of `shared_with` if that is given.

    Its `request_hook(method, path)` runs before each request. It may block, or return an HTTP
    status that replaces the reply.
    """
    server = start_s3_mock()
    server.request_hook = lambda method, path: None
    server.RequestHandlerClass = HookedS3Handler
    if shared_with:
        server.objects, server.lock = shared_with.objects, shared_with.lock
    return server


def list_objects(s3_mock, kind):
    """Returns {name: size} of the objects under `kind`, such as "checkpoints"."""
    with s3_mock.lock:
        return {name: len(body) for name, body in s3_mock.objects.items() if f"/{kind}/" in name}


class ServeCluster:
    """Three `lazypage serve` processes with one shard and default settings.

    Without `s3_mock`, each process also runs a store. `settings` is appended to the cluster file.
    """

    def __init__(self, s3_mock=None, settings="", key_source=None):
        self.directory, self.processes = Path(tempfile.mkdtemp()), {}
        self.cluster_path, self.base_port = self.directory / "cluster.toml", reserve_ports()
        machines = ", ".join(
            f'{{ id = {node_id}, host = "127.0.0.1", base_port = {self.get_port(node_id)} }}'
            for node_id in NODE_IDS
        )
        text = f"version = 1\nshard_count = 1\nmachines = [{machines}]\n"
        if s3_mock:
            text += f"""[s3]
                endpoint = "http://127.0.0.1:{s3_mock.server_port}"
                region = "test"
                bucket = "bucket"
                prefix = "prefix"
                access_key_id = "dummy"
                secret_access_key = "dummy"
                allow_http = true\n"""
        self.cluster_path.write_text(text + settings)
        if key_source:
            shutil.copytree(key_source / "keys", self.directory / "keys")
        command = [EXECUTABLE, "cluster", "init", "--config", self.cluster_path]
        subprocess.run(command, cwd=self.directory, capture_output=True, check=True)
        cleanup_stack.callback(self.kill_nodes)

    def get_port(self, node_id):
        return self.base_port + PORTS_PER_NODE * (node_id - 1)

    def get_disk(self, node_id):
        return self.directory / "data" / f"node{node_id}"

    def read_log(self, node_id):
        return (self.directory / f"node{node_id}.log").read_text()

    def start_nodes(self, *node_ids, flags=()):
        for node_id in node_ids or NODE_IDS:
            command = [EXECUTABLE, "serve", "--config", self.cluster_path, f"--machine={node_id}"]
            with open(self.directory / f"node{node_id}.log", "a") as log:
                self.processes[node_id] = subprocess.Popen([*command, *flags], stderr=log)

    def send_signal(self, signal_number, *node_ids):
        for node_id in node_ids or self.processes:
            self.processes[node_id].send_signal(signal_number)

    def kill_nodes(self, *node_ids, signal_number=signal.SIGKILL):
        self.send_signal(signal_number, *node_ids)
        for node_id in node_ids or list(self.processes):
            self.processes.pop(node_id).wait()

    def copy_disk(self, node_id, destination):
        """Copies a running node's directory atomically, as a disk snapshot does."""
        self.send_signal(signal.SIGSTOP, node_id)
        shutil.copytree(self.get_disk(node_id), destination)
        self.send_signal(signal.SIGCONT, node_id)

    def is_ready(self, node_id):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://127.0.0.1:{self.get_port(node_id) + 2}/health/ready"
        try:
            return opener.open(url, timeout=2).status == 200
        except OSError:
            time.sleep(0.1)
            return False

    def wait_until_ready(self, *node_ids, timeout=30):
        return wait_until(lambda: all(map(self.is_ready, node_ids or NODE_IDS)), timeout)

    def run_client(self, *arguments, timeout=10):
        flags = ("--config", self.directory / "client.toml", f"--timeout={timeout}s")
        return run_lazypage(*arguments, *flags)

    def run_sql(self, sql, volume="jobs", timeout=10):
        """Runs `sql` on a new replica. Returns its rows, or a description of the failure."""
        flags = ("--json", "--replica", tempfile.mkdtemp())
        result = self.run_client("sql", volume, sql, *flags, timeout=timeout)
        return describe_exit(result) if result.returncode else json.loads(result.stdout)["rows"]

    def open_replica(self, volume="jobs", timeout=10, node_id=None):
        """Returns a new synced replica, which connects only to `node_id` if that is given."""
        text, directory = (self.directory / "client.toml").read_text(), Path(tempfile.mkdtemp())
        if node_id:
            endpoints = f'endpoints = ["127.0.0.1:{self.get_port(node_id)}"]'
            text = re.sub(r"(?ms)^endpoints = \[.*?\]$", endpoints, text)
        (directory / "client.toml").write_text(text)
        client = lazypage.Client(directory / "client.toml", timeout=timeout)
        replica = client.open_replica(volume, directory / "replica")
        replica.sync()
        return replica

    def create_jobs(self, first_name="first", volume="jobs"):
        """Creates `volume` with one row in `job`. Returns whether that was acknowledged."""
        # An admin command can overrun its own timeout (transport/admin_call_exceeds_timeout.py).
        flags = ("--config", self.directory / "client.toml", "--timeout=10s")
        command = ["timeout", "20", EXECUTABLE, "volume", "create", volume, *flags]
        subprocess.run(command, capture_output=True, check=False)
        sql = "CREATE TABLE IF NOT EXISTS job(name, photo);"
        sql += f"INSERT INTO job(name) VALUES ('{first_name}')"
        return self.run_sql(sql, volume) == []

    def bootstrap_with_jobs(self):
        self.start_nodes(flags=["--bootstrap"])
        assert self.wait_until_ready() and self.create_jobs(), "the cluster did not start"
        return self

    def insert_job(self, name, **options):
        """Returns whether the insert was acknowledged."""
        return self.run_sql(f"INSERT INTO job(name) VALUES ('{name}')", **options) == []

    def read_job_names(self, **options):
        """Returns the distinct names, or a description of the failure."""
        rows = self.run_sql("SELECT DISTINCT name FROM job", **options)
        return rows if isinstance(rows, str) else [row[0] for row in rows]

    def get_volume_info(self, volume="jobs"):
        return json.loads(self.run_client("volume", "info", volume, "--json").stdout)

    def list_nodes_leader_first(self):
        leader_id = int(self.get_volume_info()["leader"].removeprefix("node"))
        return [leader_id, *(node_id for node_id in NODE_IDS if node_id != leader_id)]
