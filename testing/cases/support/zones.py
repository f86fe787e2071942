"""A deployment whose machine N is in zone N % 3, and writers that record what is acknowledged."""

import contextlib
import shutil
import subprocess
import threading
from collections.abc import Mapping

import lazypage
from support import start_call, wait_until
from support.deployment import Deployment, url_opener

STORE_METRICS_PORT_OFFSET = 4


class ZonedDeployment(Deployment):
    """Sets each machine's `zone`. Release 0.3.0 refuses that key, and relies on the numbering."""

    has_zone_key = True
    zone_indexes: Mapping[int, int] = {}  # By machine id, for those that are not in zone N % 3.

    def get_zone_index(self, machine_id: int) -> int:
        return self.zone_indexes.get(machine_id, machine_id % 3)

    def write_cluster_file(self):
        machines = ", ".join(
            f'{{ id = {machine_id}, host = "127.0.0.1", base_port = {port}'
            + (
                f', zone = "zone{self.get_zone_index(machine_id)}" }}'
                if self.has_zone_key
                else " }"
            )
            for machine_id, port in self.base_ports.items()
        )
        path = self.create_path()
        path.write_text(
            f"shard_count = {self.shard_count}\nmachines = [{machines}]\n{self.tables}\n"
        )
        path.rename(self.cluster_path)

    def initialize_cluster(self):
        try:
            super().initialize_cluster()
        except subprocess.CalledProcessError as error:
            if b"unknown field `zone`" not in error.stderr:
                raise
            self.has_zone_key = False
            super().initialize_cluster()

    def wait_for_stores(self) -> bool:
        """Returns whether the store of each running machine becomes ready."""

        def is_ready(machine_id: int) -> bool:
            port = self.base_ports[machine_id] + STORE_METRICS_PORT_OFFSET
            with contextlib.suppress(OSError):
                url_opener.open(f"http://127.0.0.1:{port}/health/ready", timeout=2).close()
                return True
            return False

        return wait_until(lambda: all(map(is_ready, self.processes)), timeout=90)

    def destroy_machines(self, *machine_ids: int) -> None:
        """Kills `machine_ids` at once, and deletes their data."""
        self.kill_machines(*machine_ids)
        for machine_id in machine_ids:
            for role in ("node", "store"):
                shutil.rmtree(self.directory / "data" / f"{role}{machine_id}")


class Writers:
    """One thread for each volume inserts the ids from 0 into its table `job(id)`."""

    def __init__(self, deployment: Deployment, volumes: list[str]) -> None:
        self.deployment, self.stop_event = deployment, threading.Event()
        self.row_counts = dict.fromkeys(volumes, 0)
        self.futures = [start_call(self.insert_rows, volume) for volume in volumes]

    def insert_rows(self, volume: str) -> None:
        with lazypage.Client().open_replica(volume, self.deployment.create_path()) as replica:
            replica.sync()
            while not self.stop_event.wait(0.02):
                sql, row_id = "INSERT INTO job VALUES (?)", self.row_counts[volume]
                assert replica.execute(sql, [row_id], mode="script").lsn is not None
                self.row_counts[volume] += 1

    def wait_for_commits(self) -> bool:
        """Returns whether each volume acknowledges five more writes."""
        previous = dict(self.row_counts)
        return wait_until(
            lambda: all(self.row_counts[name] >= count + 5 for name, count in previous.items()), 60
        )

    def stop_writing(self) -> None:
        self.stop_event.set()
        errors = [error for _, error in (future.result() for future in self.futures) if error]
        assert not errors, errors

    def list_differences(self) -> list[str]:
        """Describes each volume whose rows are not exactly the acknowledged ones."""
        differences = []
        for volume, row_count in self.row_counts.items():
            rows = self.deployment.run_sql(volume, "SELECT id FROM job ORDER BY id")
            if rows != [[row_id] for row_id in range(row_count)]:
                differences.append(f"{volume}: expected {row_count} rows, not {str(rows)[-200:]}")
        return differences
