"""An operator who forks volumes, keeps a backup, and restores it into standby clusters."""

import contextlib
import itertools
import random
import shutil
import signal
import subprocess
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

from cluster import Cluster
from common import (
    RECOVERY_TIMEOUT_SECONDS,
    SHARD_COUNT,
    TIME_RESOLUTION_SECONDS,
    TRANSIENT_ERRORS,
    Event,
    inspect_export,
    wait_until,
)
from workload import Recorder

import lazypage

MAX_FORK_COUNT = 4
# The exit code of the command for `Unavailable` and `Overloaded`.
TRANSIENT_EXIT_CODE = 6
OVERWRITE_SQL = "UPDATE account SET padding = zeroblob(900), balance = 0; DELETE FROM document"


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).isoformat(timespec="microseconds")


class HistoryOperator:
    """Records each fork and each restored volume under the name and the LSN of its source."""

    def __init__(self, cluster: Cluster, stop_event: threading.Event, volumes: list[str]) -> None:
        self.cluster, self.stop_event, self.volumes = cluster, stop_event, volumes
        self.directory: Path = cluster.options.output_directory
        self.recorder = Recorder(self.directory / "history" / "operator.jsonl")
        self.random = random.Random(f"{cluster.options.seed}/history")
        self.serial_numbers = itertools.count()
        # The source volume and LSN of each fork, by its name.
        self.forks: dict[str, Event] = {}
        self.backup_url = f"file://{self.directory / 'backup'}"

    def record_command(self, event_type: str, *arguments: str, **fields: object) -> Event:
        """Records a failure unless the command succeeds, or its error is transient or a timeout."""
        start_time = time.monotonic()
        output = self.cluster.run_command(*arguments)
        is_remote_timeout = "--remote" in arguments and output.get("error") == "OutcomeUnknown"
        if "error" not in output:
            fields |= {"lsn": output["lsn"]} if "lsn" in output else {}
            self.recorder.record_event(event_type, start=start_time, **fields)
        elif output["error"] not in TRANSIENT_ERRORS and not is_remote_timeout:
            kind = f"UnexpectedError/{output['error']}"
            self.recorder.record_event("failure", kind=kind, message=f"{arguments}: {output}")
        return output

    def fork_by_time(self) -> bool:
        """Names the head, and forks at a time shortly after that. Returns whether it has."""
        volume, name = self.random.choice(self.volumes[:-1]), f"fork{next(self.serial_numbers)}"
        named = self.record_command("snapshot", "snapshot", "create", volume, name, volume=volume)
        if "lsn" in named:
            self.stop_event.wait(self.random.choice([0, 0.3]))
            unix_time, monotonic_time = time.time(), time.monotonic()
            self.stop_event.wait(self.random.choice([0, 2]))
            arguments = ("volume", "fork", volume, name, "--at", format_time(unix_time))
            output = self.cluster.run_command(*arguments)
            if "lsn" in output:
                self.forks[name] = {"volume": volume, "snapshot": output["lsn"]}
                fields = {"named_lsn": named["lsn"], "requested_time": monotonic_time}
                self.recorder.record_event("time_lookup", **self.forks[name], **fields)
            # A snapshot without a name can expire between the lookup and the fork.
            elif output["error"] not in {*TRANSIENT_ERRORS, "SnapshotExpired"}:
                raise RuntimeError(f"command {arguments} has failed: {output}")
        self.cluster.run_command("snapshot", "delete", volume, name)
        return name in self.forks

    def record_fork_export(self, name: str, timeout_seconds: float = 3) -> None:
        client = lazypage.Client(self.cluster.directory / "client.toml", timeout=timeout_seconds)
        path = self.directory / "fork.db"
        with self.recorder.record_call("fork_export", fork=name, **self.forks[name]) as event:
            client.export_file(name, path)
            event.update(inspect_export(path))

    def replace_fork(self, name: str, has_successor: bool) -> None:
        """Optionally forks the fork `name`. Then overwrites, collects and purges `name`."""
        source, successor = self.forks.pop(name), f"fork{next(self.serial_numbers)}"
        if has_successor and "lsn" in self.record_command(
            "fork", "volume", "fork", name, successor
        ):
            self.forks[successor] = source
        self.record_command("fork_write", "sql", name, "--remote", OVERWRITE_SQL)
        self.record_command("fork_gc", "gc", name)
        self.record_command("fork_purge", "volume", "delete", name, "--purge")

    def manage_forks(self) -> None:
        while not self.stop_event.wait(self.random.uniform(0.1, 0.6)):
            if len(self.forks) < MAX_FORK_COUNT:
                self.fork_by_time()
            if self.forks:
                self.record_fork_export(name := self.random.choice(list(self.forks)))
                if self.random.random() < 0.4:
                    self.replace_fork(name, has_successor=self.random.random() < 0.5)

    def run_backups(self) -> None:
        """Runs `backup run` with a short retention, and kills it at random times."""
        generator = random.Random(f"{self.cluster.options.seed}/backup")
        command = [str(self.cluster.executable), "--config", "client.toml", "backup", "run"]
        command += ["--target", self.backup_url, "--interval", "1s", "--retention", "10s"]
        while not self.stop_event.is_set():
            with (self.directory / "backup.log").open("ab") as log_file:
                process = subprocess.Popen(
                    command, cwd=self.cluster.directory, stdout=log_file, stderr=log_file
                )
            self.stop_event.wait(generator.uniform(0, generator.choice([1, 10])))
            process.kill()
            if process.wait() not in (-signal.SIGKILL, TRANSIENT_EXIT_CODE):
                raise RuntimeError(f"backup run exited with {process.returncode}; see backup.log")

    def read_backup_status(self) -> Event:
        return self.run_checked_command("backup", "status", "--target", self.backup_url)

    def run_checked_command(self, *arguments: str, config_path: Path | None = None) -> Event:
        timeout = f"{RECOVERY_TIMEOUT_SECONDS:.0f}s"
        output = self.cluster.run_command(*arguments, timeout=timeout, config_path=config_path)
        if "error" in output:
            raise RuntimeError(f"command {arguments} has failed: {output}")
        return output

    def add_restore_point(self) -> None:
        self.run_checked_command("backup", "run", "--target", self.backup_url, "--once")

    def record_restored_volumes(self, config_path: Path) -> None:
        """Restores the newest point, which must have every commit from before `start`."""
        start_time = time.monotonic() - self.read_backup_status()["lag_s"] - TIME_RESOLUTION_SECONDS
        arguments = ("backup", "restore", "--source", self.backup_url, "--old-cluster-is-stopped")
        self.run_checked_command(*arguments, config_path=config_path)
        # The operator may have deleted the last volume at the time of the point.
        self.cluster.run_command("volume", "undelete", self.volumes[-1], config_path=config_path)
        client = lazypage.Client(config_path, timeout=RECOVERY_TIMEOUT_SECONDS)
        path = self.directory / "restored.db"
        for volume in self.volumes:
            fields = {
                "volume": volume,
                "start": start_time,
                "lsn": client.export_file(volume, path),
            }
            self.recorder.record_event("backup_export", **fields, **inspect_export(path))

    def restore_backup(self) -> None:
        """Runs the drill of docs/operating/backup.md on the newest restore point."""
        directory = self.directory / "standby"
        options = ["--nodes", "1", "--shards", str(SHARD_COUNT), "--detach"]
        options += ["--base-port", str(self.cluster.options.base_port + 50)]
        with contextlib.ExitStack() as stack:
            stack.callback(self.cluster.run_command, "cluster", "down", f"--data-dir={directory}")
            self.run_checked_command("cluster", "up", f"--data-dir={directory}", *options)
            self.record_restored_volumes(directory / "client.toml")
        shutil.rmtree(directory)
        for hold in self.read_backup_status()["holds"]:
            flags = ("--source", self.backup_url, "--destroyed-cluster", hold["cluster_id"])
            self.run_checked_command("backup", "release", *flags)

    def run_restore_drills(self) -> None:
        generator = random.Random(f"{self.cluster.options.seed}/drills")
        while not self.stop_event.wait(generator.uniform(2, 12)):
            self.restore_backup()

    def record_initial_state(self) -> None:
        """Ensures a fork and a restore point, however long the faults last."""
        if not wait_until(self.fork_by_time, RECOVERY_TIMEOUT_SECONDS):
            raise RuntimeError(f"no fork succeeded within {RECOVERY_TIMEOUT_SECONDS} s")
        self.add_restore_point()

    def record_final_state(self) -> None:
        for name in self.forks:
            self.record_fork_export(name, RECOVERY_TIMEOUT_SECONDS)
        self.add_restore_point()
        self.restore_backup()
