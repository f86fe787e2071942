"""Starts each system's servers with one database, and runs devices against them."""

import contextlib
import itertools
import json
import os
import pathlib
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time

import boto3

from clients import build_environment
from link import SERVER_ADDRESS

SOURCE_DIRECTORY = pathlib.Path(__file__).parent
# SeaweedFS names Unix sockets in /tmp after its ports, so concurrent runs need different ones.
S3_PORT = 2000 + os.getpid() % 1500 * 4
S3_ENDPOINT = f"http://{SERVER_ADDRESS}:{S3_PORT}"
S3_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "benchmark",
    "AWS_SECRET_ACCESS_KEY": "benchmark-secret",
    "AWS_REGION": "us-east-1",
    "AWS_DEFAULT_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}
SETUP_TIMEOUT_S = 1800

base_ports = itertools.count(20_000, 100)
device_indexes = itertools.count()
bucket_indexes = itertools.count()


@contextlib.contextmanager
def run_process(command, **options):
    """Ends the process and its children on exit."""
    process = subprocess.Popen(command, start_new_session=True, **options)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def start_server(stack, directory, command, port):
    log = stack.enter_context(open(directory / f"server{port}.log", "w"))
    process = stack.enter_context(run_process(command, cwd=directory, stdout=log, stderr=log))
    while process.poll() is None:
        with contextlib.suppress(ConnectionError), socket.create_connection((SERVER_ADDRESS, port)):
            return
        time.sleep(0.2)
    raise RuntimeError(f"{command[0]} exited: {pathlib.Path(log.name).read_text()[-2000:]}")


def start_s3(stack, directory):
    key = {
        "accessKey": S3_ENVIRONMENT["AWS_ACCESS_KEY_ID"],
        "secretKey": S3_ENVIRONMENT["AWS_SECRET_ACCESS_KEY"],
    }
    identity = {"name": "benchmark", "credentials": [key], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    flags = (
        f"-dir=. -ip={SERVER_ADDRESS} -master.telemetry=false -master.volumeSizeLimitMB=1024 "
        f"-volume.max=400 -s3 -s3.port={S3_PORT} -s3.port.iceberg=0 -s3.iam=false "
        f"-s3.config=s3.json -master.port={S3_PORT + 1} -volume.port={S3_PORT + 2} "
        f"-filer.port={S3_PORT + 3}"
    )
    start_server(stack, directory, ["weed", "server", *flags.split()], S3_PORT)


class Service:
    """One system that serves a copy of `source_path`, until `stack` is closed."""

    def __init__(self, stack, system, directory, source_path):
        self.system, self.directory, self.settings = system, directory, {}
        directory.mkdir()
        getattr(self, f"start_{system}")(stack, shutil.copy(source_path, directory / "source.db"))

    def start_lazypage(self, stack, path):
        ports = [next(base_ports) for _ in range(3)]
        machines = "".join(
            f'[[machines]]\nid = {index + 1}\nhost = "{SERVER_ADDRESS}"\nbase_port = {port}\n'
            for index, port in enumerate(ports)
        )
        (self.directory / "cluster.toml").write_text(machines)
        self.run_command("lazypage", "cluster", "init", "--config", "cluster.toml")
        for index, port in enumerate(ports):
            flags = f"--config cluster.toml --machine {index + 1} --bootstrap"
            start_server(stack, self.directory, ["lazypage", "serve", *flags.split()], port)
        self.run_command("lazypage", "import", path, "field", "--config", "client.toml")
        self.settings = {"config": str(self.directory / "client.toml")}

    def start_graft(self, _stack, path):
        self.create_bucket()
        result = self.run_setup("importer", "partial", "import_into_graft", path=str(path))
        self.settings["log"] = result["log"]

    def start_turso(self, stack, path):
        # The server sends only the pages that are in its write-ahead log.
        with (
            contextlib.closing(sqlite3.connect(path)) as source,
            contextlib.closing(sqlite3.connect(self.directory / "copy.db")) as copy,
        ):
            copy.executescript("PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0")
            source.backup(copy)
            for suffix in ("", "-wal"):
                shutil.copy(
                    f"{self.directory}/copy.db{suffix}", f"{self.directory}/server.db{suffix}"
                )
        port = next(base_ports)
        command = ["tursodb", "server.db", "--sync-server", f"{SERVER_ADDRESS}:{port}"]
        start_server(stack, self.directory, command, port)
        self.settings = {"endpoint": f"http://{SERVER_ADDRESS}:{port}"}

    def start_litestream(self, _stack, path):
        """Publishes the primary's file as one snapshot, in a new bucket."""
        self.create_bucket()
        self.settings["primary"] = str(path)
        url = f"s3://{self.settings['bucket']}/field?endpoint={S3_ENDPOINT}&region=us-east-1"
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            copy = shutil.copy(path, directory)
            self.run_command("litestream", "replicate", "-once", "-force-snapshot", copy, url)

    def compact_history(self):
        """Gives Litestream its best case: a history that is compacted into one file."""
        if self.system == "litestream":
            self.start_litestream(None, self.settings["primary"])

    def create_bucket(self):
        self.settings = {"endpoint": S3_ENDPOINT, "bucket": f"bucket{next(bucket_indexes)}"}
        s3 = boto3.session.Session().client("s3", endpoint_url=S3_ENDPOINT)
        s3.create_bucket(Bucket=self.settings["bucket"])

    def run_command(self, *command):
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stdout}{result.stderr}")

    def run_setup(self, device, variant, action, **arguments):
        """Runs a step that is not measured, without the link. It must succeed."""
        result = self.run_device(
            device, variant, action, arguments, SETUP_TIMEOUT_S, has_link=False
        )
        if "error" in result:
            raise RuntimeError(f"{self.system} {variant} {action}: {result['error']}")
        return result

    def run_device(self, device, variant, action, arguments, timeout_s, has_link=True):
        """Returns what the device printed, with `error` if it failed or ran out of time."""
        task = {
            "system": self.system,
            "variant": variant,
            "directory": str(self.directory / device),
            "settings": self.settings,
            "action": action,
            "arguments": arguments,
        }
        command = [sys.executable, SOURCE_DIRECTORY / "device.py", json.dumps(task)]
        if self.system == "graft":
            glibc = os.environ["GLIBC_DIRECTORY"]
            command = [f"{glibc}/ld-linux-x86-64.so.2", "--library-path", glibc, *command]
        if has_link:
            link_command = [sys.executable, SOURCE_DIRECTORY / "link.py", str(next(device_indexes))]
            command = link_command + command
        output_path = self.directory / f"{device}.log"
        environment = os.environ | build_environment(self.system, task["directory"], self.settings)
        with (
            open(output_path, "w") as log,
            run_process(command, env=environment, stdout=log, stderr=log) as process,
        ):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(timeout_s)
            exit_code = process.returncode
        result, lines = {}, output_path.read_text(errors="replace").splitlines()
        for line in lines:
            if line.startswith("RESULT "):
                result |= json.loads(line.removeprefix("RESULT "))
        if exit_code != 0:
            other_lines = [line for line in lines if line and not line.startswith("RESULT ")]
            result["error"] = "timeout" if exit_code is None else "\n".join(other_lines[-4:])
        return result
