"""Starts each system's servers with one database, and runs devices against them."""

import abc
import contextlib
import dataclasses
import itertools
import json
import os
import pathlib
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.parse
from collections.abc import Iterator
from typing import Any, ClassVar

import s3
from link import SERVER_ADDRESS
from processes import Command, run_command, run_process, start_server, wait_for_exit

SOURCE_DIRECTORY = pathlib.Path(__file__).parent
SETUP_TIMEOUT_S = 1800

base_ports = itertools.count(20_000, 100)
device_indexes = itertools.count()


@dataclasses.dataclass
class DeviceRun:
    """One process of device.py."""

    process: subprocess.Popen[bytes]
    log_path: pathlib.Path

    def read_result(self) -> dict[str, Any]:
        """Returns the fields printed so far, with `error` if the process has failed."""
        exit_code = self.process.poll()
        result: dict[str, Any] = {}
        other_lines = []
        # The text after the last line break may be incomplete.
        for line in self.log_path.read_text(errors="replace").split("\n")[:-1]:
            if line.startswith("RESULT "):
                result |= json.loads(line.removeprefix("RESULT "))
            elif line:
                other_lines.append(line)
        if exit_code:
            result["error"] = f"exit code {exit_code}: {other_lines[-1] if other_lines else ''}"
        return result

    def wait_for_result(self, deadline: float) -> dict[str, Any]:
        has_timed_out = wait_for_exit(self.process, deadline) is None
        return self.read_result() | ({"error": "timeout"} if has_timed_out else {})


class Service(abc.ABC):
    """One system that serves a copy of `source_path`, until `stack` is closed."""

    system: ClassVar[str]
    wake_variants: ClassVar[list[str]]
    hot_variant: ClassVar[str]
    history_variant: ClassVar[str]

    def __init__(
        self, stack: contextlib.ExitStack, work_directory: pathlib.Path, source_path: pathlib.Path
    ) -> None:
        directory = tempfile.TemporaryDirectory(prefix=f"{self.system}-", dir=work_directory)
        self.directory = pathlib.Path(stack.enter_context(directory))
        self.server_stack = stack.enter_context(contextlib.ExitStack())
        self.database_path = self.directory / "source.db"
        self.settings: dict[str, str] = {}
        shutil.copy(source_path, self.database_path)
        self.publish_database()

    @abc.abstractmethod
    def publish_database(self) -> None:
        """Starts the servers with `database_path`, and fills in the devices' `settings`."""

    def write_history(self, **arguments: int) -> None:
        self.run_setup("history", self.history_variant, "write_history", **arguments)

    def prepare_wake(self) -> None:  # noqa: B027 (an optional hook)
        """Runs before each measured wake."""

    def close_abandoned_connections(self) -> None:  # noqa: B027 (an optional hook)
        """Runs after devices were killed, whose links vanish without closing their connections."""

    def build_variables(self, device_directory: pathlib.Path) -> dict[str, str]:
        """Returns the environment variables that configure a SQLite extension."""
        return {}

    def build_python_command(self) -> Command:
        return [sys.executable]

    @contextlib.contextmanager
    def start_device(
        self, device: str, variant: str, action: str, has_link: bool, **arguments: object
    ) -> Iterator[DeviceRun]:
        task = {
            "system": self.system,
            "variant": variant,
            "directory": str(self.directory / device),
            "settings": self.settings,
            "action": action,
            "arguments": arguments,
        }
        command = [*self.build_python_command(), SOURCE_DIRECTORY / "device.py", json.dumps(task)]
        if has_link:
            command[:0] = [sys.executable, SOURCE_DIRECTORY / "link.py", str(next(device_indexes))]
        log_path = self.directory / f"{device}.log"
        variables = self.build_variables(self.directory / device)
        with run_process(command, log_path, variables) as process:
            yield DeviceRun(process, log_path)

    def run_setup(
        self, device: str, variant: str, action: str, **arguments: object
    ) -> dict[str, Any]:
        """Runs a step that is not measured, without the link. It must succeed."""
        with self.start_device(device, variant, action, False, **arguments) as run:
            result = run.wait_for_result(time.time() + SETUP_TIMEOUT_S)
        if "error" in result:
            raise RuntimeError(f"{self.system} {variant} {action}: {result['error']}")
        return result


class LazypageService(Service):
    system = "lazypage"
    wake_variants: ClassVar = ["checked", "script", "strict"]
    hot_variant = history_variant = "script"

    def publish_database(self) -> None:
        ports = {machine_id: next(base_ports) for machine_id in (1, 2, 3)}
        machines = "".join(
            f'[[machines]]\nid = {machine_id}\nhost = "{SERVER_ADDRESS}"\nbase_port = {port}\n'
            for machine_id, port in ports.items()
        )
        (self.directory / "cluster.toml").write_text(machines)
        run_command(["lazypage", "cluster", "init", "--config", "cluster.toml"], self.directory)
        for machine_id, port in ports.items():
            command = f"lazypage serve --config cluster.toml --machine {machine_id} --bootstrap"
            start_server(self.server_stack, command.split(), self.directory, port)
        config_path = self.directory / "client.toml"
        run_command(
            ["lazypage", "import", self.database_path, "field", "--config", config_path],
            self.directory,
        )
        # A new device gets the connection hints with its token, as in an application.
        command = "lazypage token create --volume field --access write --write-config device.toml"
        run_command([*command.split(), "--config", config_path], self.directory)
        hints = tomllib.loads((self.directory / "device.toml").read_text())["hints"]
        lines = config_path.read_text().splitlines()
        lines = [f'hints = "{hints}"', *(it for it in lines if not it.startswith("hints"))]
        config_path.write_text("\n".join(lines))
        self.settings = {"config": str(config_path)}
        self.database_path.unlink()


class GraftService(Service):
    system = "graft"
    wake_variants: ClassVar = ["partial"]
    hot_variant = history_variant = "full"

    def publish_database(self) -> None:
        self.bucket = s3.create_bucket()
        path = str(self.database_path)
        result = self.run_setup("importer", "partial", "import_into_graft", path=path)
        self.settings = {"log": result["log"]}
        shutil.rmtree(self.directory / "importer")
        self.database_path.unlink()

    def build_variables(self, device_directory: pathlib.Path) -> dict[str, str]:
        return {
            "AWS_ENDPOINT": s3.ENDPOINT,
            "AWS_ENDPOINT_URL": s3.ENDPOINT,
            "GRAFT_DATA_DIR": str(device_directory),
            "GRAFT_REMOTE__TYPE": "s3_compatible",
            "GRAFT_REMOTE__BUCKET": self.bucket,
        }

    def build_python_command(self) -> Command:
        glibc = os.environ["GLIBC_DIRECTORY"]
        return [f"{glibc}/ld-linux-x86-64.so.2", "--library-path", glibc, sys.executable]


class TursoService(Service):
    system = "turso"
    wake_variants: ClassVar = ["4k", "128k", "full"]
    hot_variant, history_variant = "full", "primary"

    def publish_database(self) -> None:
        # The server sends only the pages that are in its write-ahead log.
        copy_path, server_path = self.directory / "copy.db", self.directory / "server.db"
        with (
            contextlib.closing(sqlite3.connect(self.database_path)) as source,
            contextlib.closing(sqlite3.connect(copy_path)) as copy,
        ):
            copy.executescript("PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0")
            source.backup(copy)
            for suffix in ("", "-wal"):
                shutil.copy(f"{copy_path}{suffix}", f"{server_path}{suffix}")
        copy_path.unlink()
        self.database_path.unlink()
        self.port = next(base_ports)
        endpoint = f"http://{SERVER_ADDRESS}:{self.port}"
        self.settings = {"endpoint": endpoint, "primary": str(server_path)}
        self.start_sync_server()

    def start_sync_server(self) -> None:
        command = ["tursodb", "server.db", "--sync-server", f"{SERVER_ADDRESS}:{self.port}"]
        start_server(self.server_stack, command, self.directory, self.port)

    def write_history(self, **arguments: int) -> None:
        """Appends to the stopped server's log, because it applies only 16 pushed updates/s."""
        self.server_stack.close()
        super().write_history(**arguments)
        self.start_sync_server()

    def close_abandoned_connections(self) -> None:
        """Restarts the server, which serves one connection at a time and has no timeout."""
        self.server_stack.close()
        self.start_sync_server()


class LitestreamService(Service):
    system = "litestream"
    wake_variants: ClassVar = ["partial"]
    hot_variant, history_variant = "partial", "primary"

    def publish_database(self) -> None:
        """Publishes the primary's file as one snapshot, in a new bucket."""
        query = urllib.parse.urlencode({"endpoint": s3.ENDPOINT, "region": "us-east-1"})
        self.replica_url = f"s3://{s3.create_bucket()}/field?{query}"
        self.settings = {"primary": str(self.database_path)}
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            copy_path = shutil.copy(self.database_path, directory)
            command = ["litestream", "replicate", "-once", "-force-snapshot", copy_path]
            run_command([*command, self.replica_url], self.directory)

    def prepare_wake(self) -> None:
        """Gives Litestream its best case: a history that is compacted into one file."""
        self.publish_database()

    def build_variables(self, device_directory: pathlib.Path) -> dict[str, str]:
        return {
            "LITESTREAM_REPLICA_URL": self.replica_url,
            "LITESTREAM_WRITE_ENABLED": "true",
            # `LitestreamClient.commit_transactions` uploads at once instead.
            "LITESTREAM_SYNC_INTERVAL": "1h",
            "LITESTREAM_BUFFER_PATH": f"{device_directory}/buffer",
        }


SERVICE_TYPES: list[type[Service]] = [
    LazypageService,
    GraftService,
    TursoService,
    LitestreamService,
]
