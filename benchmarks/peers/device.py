"""Usage: device.py TASK_JSON. One run of one device; Graft and Litestream need a process each."""

import dataclasses
import importlib
import json
import os
import random
import sys
import time
from collections.abc import Sequence

import database
from clients import Client, RefusedError, get_client_type

HISTORY_BATCH_SIZE = 1000
INITIAL_BACKOFF_S, MAX_BACKOFF_S = 0.3, 8


def print_result(**fields: object) -> None:
    print(f"\nRESULT {json.dumps(fields)}", flush=True)


@dataclasses.dataclass
class Device:
    """A task's `action` names one of these methods."""

    client: Client
    # Before the client was opened.
    start_time: float

    def list_jobs(self, technician_id: int) -> Sequence[database.Row]:
        rows = self.client.run_query(database.LIST_JOBS, (technician_id,))
        assert len(rows) == database.OPEN_JOB_COUNT, rows
        return rows

    def run_wake(self, technician_id: int, event_number: int) -> None:
        """Reads a technician's jobs, updates the first, and waits for the acknowledgement."""
        rows = self.list_jobs(technician_id)
        self.client.commit_transactions([database.build_update(rows[0][0], event_number)])
        ack_s = time.monotonic() - self.start_time
        print_result(ack_s=ack_s, rows=database.select_constant_columns(rows))

    def write_history(self, row_count: int, event_number: int, commit_count: int) -> None:
        generator = random.Random(event_number)
        updates = [
            database.build_update(generator.randint(1, row_count), event_number + index)
            for index in range(commit_count)
        ]
        for start in range(0, commit_count, HISTORY_BATCH_SIZE):
            self.client.commit_transactions(updates[start : start + HISTORY_BATCH_SIZE])

    def run_hot_writer(
        self, job_id: int, event_number: int, start_path: str, duration_s: float
    ) -> None:
        """Commits without pause once `start_path` exists, with a backoff after each refusal."""
        print_result(is_open=True)
        while not os.path.exists(start_path):
            time.sleep(0.5)
        end_time = os.stat(start_path).st_mtime + duration_s
        ack_times: list[float] = []
        refusal_count = 0
        while time.time() < end_time:
            update = database.build_update(job_id, event_number + len(ack_times))
            try:
                self.client.commit_transactions([[*update, database.DECREMENT_STOCK]])
                ack_times.append(round(time.time(), 3))
                refusal_count = 0
                print_result(ack_times=ack_times)
            except RefusedError:
                refusal_count += 1
                max_delay_s = min(MAX_BACKOFF_S, INITIAL_BACKOFF_S * 2**refusal_count)
                time.sleep(random.uniform(0, max_delay_s))
                if time.time() < end_time:
                    self.client.discard_refused_write()

    def count_writes(self) -> None:
        ((event_count, decrement_count),) = self.client.run_query(database.COUNT_WRITES)
        print_result(event_count=event_count, decrement_count=decrement_count)

    def import_into_graft(self, path: str) -> None:
        self.client.run_query(f"PRAGMA graft_import = '{path}'")
        self.client.run_query("PRAGMA graft_push")
        ((description,),) = self.client.run_query("PRAGMA graft_info")
        print_result(log=description.split("Remote: ")[1].split()[0])


def main() -> None:
    task = json.loads(sys.argv[1])
    client_type = get_client_type(task["system"], task["variant"])
    for module in client_type.modules:
        importlib.import_module(module)
    os.makedirs(task["directory"], exist_ok=True)
    start_time = time.monotonic()
    client = client_type(task["directory"], task["variant"], task["settings"])
    getattr(Device(client, start_time), task["action"])(**task["arguments"])
    client.close()


if __name__ == "__main__":
    main()
