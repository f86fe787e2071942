"""Usage: device.py TASK_JSON. One run of one device; Graft and Litestream need a process each."""

import importlib
import json
import os
import random
import re
import sys
import time

import database
from clients import CLIENTS, MODULES, RefusedError

HISTORY_BATCH_SIZE = 1000
MAX_BACKOFF_S = 8


def print_result(**fields):
    print("\nRESULT", json.dumps(fields), flush=True)


def list_jobs(client, technician_id):
    rows = client.query(database.LIST_JOBS, (technician_id,))
    assert len(rows) == database.OPEN_JOB_COUNT, rows
    return rows


def run_wake(client, started_at, technician_id, event_number):
    """Reads a technician's jobs, updates the first, and waits for the acknowledgement."""
    rows = list_jobs(client, technician_id)
    read_s = time.monotonic() - started_at
    client.commit([database.build_update(rows[0][0], event_number)])
    ack_s = time.monotonic() - started_at
    print_result(read_s=read_s, ack_s=ack_s, rows=[[row[0], row[5]] for row in rows])


def write_history(client, _started_at, row_count, event_number, commit_count):
    generator = random.Random(event_number)
    updates = [
        database.build_update(generator.randint(1, row_count), event_number + index)
        for index in range(commit_count)
    ]
    for start in range(0, commit_count, HISTORY_BATCH_SIZE):
        client.commit(updates[start : start + HISTORY_BATCH_SIZE])


def run_hot_writer(client, _started_at, job_id, event_number, start_time, end_time):
    """Commits without pause. A refused write is repeated after a jittered exponential backoff."""
    time.sleep(max(0, start_time - time.time()))
    ack_times, refusal_count = [], 0
    while time.time() < end_time:
        update = database.build_update(job_id, event_number + len(ack_times))
        try:
            client.commit([[*update, database.USE_PART]])
            ack_times.append(time.time())
            refusal_count = 0
            print_result(ack_times=ack_times)
        except RefusedError:
            refusal_count += 1
            time.sleep(random.uniform(0, min(MAX_BACKOFF_S, 0.3 * 2**refusal_count)))
            if time.time() < end_time:
                client.recover()


def read_jobs(client, _started_at, technician_id):
    list_jobs(client, technician_id)


def count_writes(client, _started_at):
    ((event_count, used_part_count),) = client.query(database.COUNT_WRITES)
    print_result(event_count=event_count, used_part_count=used_part_count)


def import_into_graft(client, _started_at, path):
    client.query(f"PRAGMA graft_import = '{path}'")
    client.query("PRAGMA graft_push")
    print_result(log=re.search(r"Remote: (\S+)", client.query("PRAGMA graft_info")[0][0])[1])


def main():
    task = json.loads(sys.argv[1])
    actions = [run_wake, write_history, run_hot_writer, read_jobs, count_writes, import_into_graft]
    action = {action.__name__: action for action in actions}[task["action"]]
    for module in MODULES[task["system"]]:
        importlib.import_module(module)
    os.makedirs(task["directory"], exist_ok=True)
    started_at = time.monotonic()
    client = CLIENTS[task["system"]](task["directory"], task["variant"], task["settings"])
    action(client, started_at, **task["arguments"])
    client.close()


if __name__ == "__main__":
    main()
