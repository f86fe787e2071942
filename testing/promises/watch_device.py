"""A device that changes watched rows one commit at a time, so that each change is the last one."""

import itertools
import threading
import time
from pathlib import Path

from binding_device import BindingDevice
from common import ACCOUNT_COUNT, CACHE_BYTES, RECOVERY_TIMEOUT_SECONDS, build_statement, wait_until
from workload import Write

import lazypage

# The queries of each watching replica. A probe commits to other tables of their volume.
WATCHED_QUERIES = [
    ["SELECT id, balance FROM account WHERE id IN (1, 5, 9)"],
    [
        "SELECT id FROM account WHERE balance > 100 ORDER BY balance, id",
        "SELECT body FROM document WHERE id = 1",
    ],
]


class WatchDevice(BindingDevice):
    """Writes through its own replica, and watches through two others."""

    def generate_watched_write(self) -> Write:
        if self.random.random() < 0.3:
            size = self.random.choice([300, 5000])
            return self.generate_document_write(self.random.randrange(2), size)
        write = self.create_write("watched_transfer")
        source = self.random.choice([1, 2, 5, 9])
        target = self.random.randrange(10, ACCOUNT_COUNT)
        amount = self.random.choice([-30, -7, 7, 30])
        sql = f"UPDATE account SET balance = balance + iif(id = {source}, {amount}, {-amount})"
        write.statements.append(build_statement(f"{sql} WHERE id IN ({source}, {target})"))
        return write

    def open_watching_replica(self, index: int) -> lazypage.Replica:
        client = lazypage.Client(self.config.get_client_config())
        directory = f"{self.config.replica_directory}-watch{index}"
        return client.open_replica(self.config.volume, directory, cache_bytes=CACHE_BYTES)

    def commit_watched_write(self) -> None:
        self.execute_write(self.generate_watched_write(), "script")
        while not self.run_sync() or self.replica.get_status().queued_write_count:
            time.sleep(0.05)

    def check_watch(self, sql: str, deadline: float) -> None:
        """Records the watch's rows once they are those of the writing replica, or at `deadline`."""
        while (expected := self.record_query(sql, True)) is None:
            self.run_sync()
        rows = self.describe_result(sql, expected)["rows"]
        wait_until(lambda: self.watched_rows.get(sql) == rows, deadline - time.monotonic())
        fields = {"sql": sql, "rows": self.watched_rows.get(sql), "expected_lsn": expected.lsn}
        self.recorder.record_event("watch_check", **fields)

    def run_watcher(self) -> None:
        replicas = [self.open_watching_replica(index) for index in range(len(WATCHED_QUERIES))]
        for index, queries in enumerate(WATCHED_QUERIES):
            for sql in queries:
                arguments = (replicas[index], sql, f"{self.config.replica_id}-watch{index}")
                threading.Thread(target=self.run_watch_thread, args=arguments, daemon=True).start()
        while True:
            self.sleep_randomly()
            sleeping_replicas = [replica for replica in replicas if self.random.random() < 0.1]
            for replica in sleeping_replicas:
                replica.set_offline(True)
            self.commit_watched_write()
            for replica in sleeping_replicas:
                replica.set_offline(False)
            deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
            for sql in itertools.chain(*WATCHED_QUERIES):
                self.check_watch(sql, deadline)
            Path(self.config.output_directory, f"{self.config.volume}.watched").touch()
