"""A web server: pooled connections that read, and workers that die with a queued write."""

import json
import os
import resource
import signal
import subprocess
import sys
import time
from dataclasses import asdict, replace
from pathlib import Path

from common import HEAD_QUERY, RECOVERY_TIMEOUT_SECONDS, build_parameters
from workload import Workload

import lazypage

# The pool keeps 5 replicas open under this limit, so some connection's replica is always closed.
DESCRIPTOR_LIMIT = 100
DIRECTORY_COUNT = 6
MAX_STALENESS_SECONDS = 0.5


class ServerDevice(Workload):
    """All its processes share the subdirectories of one replica directory."""

    def connect_directory(self, index: int, max_staleness: float | None) -> lazypage.Connection:
        """Repeats the call until its sync succeeds."""
        while True:
            self.sleep_randomly()
            with self.recorder.record_call("connect"):
                return lazypage.connect(
                    self.config.volume,
                    f"{self.config.replica_directory}-web/{index}",
                    self.config.get_client_config(),
                    shared=True,
                    auto_sync=True,
                    isolation_level=None,
                    max_staleness=max_staleness,
                    timeout=3,
                )

    def run_dying_worker(self) -> None:
        connection = self.connect_directory(self.random.randrange(DIRECTORY_COUNT), None)
        write = self.generate_append()
        statements = [
            lazypage.Statement(it["sql"], build_parameters(it, write.operation_id))
            for it in write.statements
        ]
        self.recorder.record_event("write_invoke", **asdict(write), mode="script", retry=False)
        with self.recorder.record_call("write", operation=write.operation_id) as event:
            result = connection.replica.queue_script(statements, mode="script")
            event.update(status=result.status, transaction_id=result.transaction_id, rows="[]")
        os.kill(os.getpid(), signal.SIGKILL)

    def run_worker_process(self, index: int) -> str:
        """Returns the operation id of the write that the worker has left."""
        name = f"{self.config.process_id}w{index}"
        config = replace(self.config, role="dying_worker", process_id=name, replica_id=name)
        worker = subprocess.run(
            [sys.executable, sys.argv[0], "--device", json.dumps(asdict(config))]
        )
        assert worker.returncode == -signal.SIGKILL, f"{name} exited with {worker.returncode}"
        return f"{name}.0"

    def is_committed(self, connections: list[lazypage.Connection], operation_id: str) -> bool:
        """Records the LSN of a read as that of a sync which began `max_staleness` earlier."""
        index, row_count = self.random.randrange(DIRECTORY_COUNT), 0
        sql = f"SELECT ({HEAD_QUERY}), count(*) FROM journal WHERE operation_id = ?"
        with self.recorder.record_call(
            "sync", replica=f"{self.config.replica_id}-{index}"
        ) as event:
            event["start"] -= MAX_STALENESS_SECONDS * (index % 2)
            event["lsn"], row_count = connections[index].execute(sql, [operation_id]).fetchall()[0]
        return bool(row_count)

    def run_server(self) -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
        connections = [
            self.connect_directory(index, MAX_STALENESS_SECONDS * (index % 2))
            for index in range(DIRECTORY_COUNT)
        ]
        worker_count = 0
        while not Path(self.config.output_directory, "server.stopping").exists():
            operation_id = self.run_worker_process(worker_count)
            worker_count += 1
            deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
            while not self.is_committed(connections, operation_id):
                assert time.monotonic() < deadline, f"{operation_id} has not been uploaded"
                self.sleep_randomly()
            self.recorder.record_event("abandoned_write_uploaded")
        Path(self.config.output_directory, "server.stopped").touch()
        signal.pause()
