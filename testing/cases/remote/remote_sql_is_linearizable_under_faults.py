"""Input: HTTP clients and library clients append to one log and read it, without replicas. Meanwhile the
leader is killed, paused and cut short by a crash of all nodes. A client repeats a write that has no answer
with the same transaction id, on any node, and also repeats some acknowledged ones.
Expected: each write is applied once and always has the same result. A query includes every write that was
acknowledged before it began, and equals the log at its LSN.
"""

import dataclasses
import http.client
import os
import random
import signal
import threading
import time
import uuid

import lazypage
from support import Cluster, check_result, exit_with_status, get_json, wait_until
from support.http_api import HttpClient

CLIENT_COUNT, WRITES_PER_PHASE, PHASE_TIMEOUT = 6, 60, 90
APPEND = "INSERT INTO log(name) VALUES (?) RETURNING position"
READ = "SELECT position, name FROM log ORDER BY position DESC LIMIT 1"
cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE log(position INTEGER PRIMARY KEY, name TEXT)")


@dataclasses.dataclass
class Record:
    start_time: float
    end_time: float
    lsn: int
    rows: list[tuple[object, ...]]
    transaction_id: str | None


class NoAnswer(Exception):
    pass


def send_by_http(transaction_id):
    sql = {"sql": APPEND, "parameters": [transaction_id]} if transaction_id else READ
    endpoint, fields = (
        ("execute", {"transaction_id": transaction_id}) if transaction_id else ("query", {})
    )
    try:
        response = HttpClient(random.randrange(3), timeout=2).post_script(
            volume, endpoint, sql, **fields
        )
    except (OSError, http.client.HTTPException) as error:
        raise NoAnswer from error
    if response.status in (429, 503):
        raise NoAnswer
    assert response.status == 200, response
    return response.body["lsn"], [tuple(row) for row in response.body["rows"]]


def send_by_library(transaction_id):
    try:
        if transaction_id:
            result = library.execute_remote(
                volume, APPEND, [transaction_id], transaction_id=transaction_id
            )
        else:
            result = library.query_remote(volume, READ)
    except lazypage.Error as error:
        if error.kind in (("OutcomeUnknown",) if transaction_id else ("Unavailable", "Overloaded")):
            raise NoAnswer from error
        raise
    return result.lsn, result.rows


def run_client(send_request):
    while not stop_event.is_set():
        choice, start_time = random.random(), time.monotonic()
        transaction_id = None if choice < 0.4 else str(uuid.uuid4())
        if choice > 0.9 and records:
            transaction_id = random.choice(records).transaction_id
        while True:
            try:
                lsn, rows = send_request(transaction_id)
                break
            except NoAnswer:
                unanswered_ids.append(transaction_id)
                time.sleep(0.05)
        records.append(Record(start_time, time.monotonic(), lsn, rows, transaction_id))


def list_violations(records, log):
    """`log` maps each position to the id that the write at that position has stored. The import is LSN 1."""
    writes = [record for record in records if record.transaction_id]
    violations = []
    if sorted(log.values()) != sorted({write.transaction_id for write in writes}):
        violations.append("the log does not have each acknowledged write exactly once")
    for record in records:
        position = record.lsn - 1
        if record.transaction_id:
            is_correct = record.rows == [(position,)] and log.get(position) == record.transaction_id
        else:
            is_correct = record.rows == ([(position, log.get(position))] if position else [])
        if not is_correct:
            violations.append(f"wrong result: {record}")
    first_attempts = {
        write.transaction_id: write for write in sorted(writes, key=lambda it: -it.start_time)
    }
    for record in records:
        known_lsn = max(
            (other.lsn for other in records if other.end_time < record.start_time), default=0
        )
        is_new_write = first_attempts.get(record.transaction_id) is record
        if (is_new_write and record.lsn <= known_lsn) or (
            not record.transaction_id and record.lsn < known_lsn
        ):
            violations.append(f"LSN {known_lsn} was acknowledged before {record}")
    return violations


def wait_for_writes(phase):
    def count_writes():
        return sum(1 for record in list(records) if record.transaction_id)

    goal = count_writes() + WRITES_PER_PHASE
    check_result(
        f"writes continue {phase}",
        wait_until(lambda: count_writes() >= goal, PHASE_TIMEOUT),
        count_writes(),
    )


def find_leader():
    name = get_json("volume", "info", volume)["leader"]
    return name, cluster.get_node_pids()[name]


def restart_nodes(names):
    wait_until(lambda: not any(cluster.get_node_pids().get(name) for name in names))
    starters = [
        threading.Thread(target=cluster.run_command, args=("start", name)) for name in names
    ]
    for method in (threading.Thread.start, threading.Thread.join):
        list(map(method, starters))


library, stop_event, records, unanswered_ids, failures = (
    lazypage.Client(timeout=2),
    threading.Event(),
    [],
    [],
    [],
)
threading.excepthook = lambda arguments: failures.append(repr(arguments.exc_value))
senders = [send_by_http, send_by_library] * (CLIENT_COUNT // 2)
threads = [threading.Thread(target=run_client, args=(sender,), daemon=True) for sender in senders]
for thread in threads:
    thread.start()
wait_for_writes("without a fault")

name, pid = find_leader()
os.kill(pid, signal.SIGSTOP)
wait_for_writes("while the leader is paused")
os.kill(pid, signal.SIGCONT)
wait_for_writes("after it has resumed")

name, pid = find_leader()
os.kill(pid, signal.SIGKILL)
wait_for_writes("after the leader was killed")
restart_nodes([name])

pids = cluster.get_node_pids()
for pid in pids.values():
    os.kill(pid, signal.SIGKILL)
restart_nodes(list(pids))
wait_for_writes("after a crash of all nodes")

stop_event.set()
is_finished = wait_until(lambda: not any(thread.is_alive() for thread in threads), PHASE_TIMEOUT)
check_result("every request has ended with a result", is_finished and not failures, failures)
check_result("control: some writes had no answer", any(unanswered_ids), len(unanswered_ids))
log = dict(cluster.read_exported_rows(volume, "SELECT position, name FROM log"))
violations = list_violations(records, log)
check_result(f"{len(records)} requests are linearizable", not violations, violations[:3])

first_write = min(
    (record for record in records if record.transaction_id), key=lambda record: record.lsn
)
stale_read = Record(time.monotonic(), time.monotonic(), 2, [(1, first_write.transaction_id)], None)
check_result("control: a stale read is found", list_violations([*records, stale_read], log), "")
check_result("control: a repeated write is found", list_violations(records, {**log, 0: log[1]}), "")
exit_with_status()
