"""Generates a device's writes, and records its calls."""

import contextlib
import itertools
import json
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from common import (
    ACCOUNT_COUNT,
    DOCUMENT_COUNT,
    JOB_COLUMNS,
    JOB_COUNT,
    JOB_QUERY,
    LIST_COUNT,
    LIST_QUERY_PREFIX,
    SCAN_QUERY,
    TOTAL_QUERY,
    Event,
    Mode,
    Row,
    build_statement,
    encode_rows,
)

import lazypage


class Recorder:
    """Appends one event per system call, so that the history survives SIGKILL."""

    def __init__(self, path: Path, **common_fields: Any) -> None:
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self.common_fields = common_fields

    def record_event(self, event_type: str, **fields: Any) -> None:
        event = {"type": event_type, "time": time.monotonic(), **self.common_fields, **fields}
        os.write(self.descriptor, json.dumps(event).encode() + b"\n")

    @contextlib.contextmanager
    def record_call(self, event_type: str, **fields: Any) -> Iterator[Event]:
        """Records the yielded dictionary as the result, or the lazypage error that was raised."""
        result: Event = {"start": time.monotonic(), **fields}
        try:
            yield result
        except lazypage.Error as error:
            result.update(error=error.kind, message=str(error)[:300])
            if error.transaction_id:
                result["error_transaction_id"] = error.transaction_id
        self.record_event(event_type, **result)


@dataclass
class DeviceConfig:
    """`replica_id` is constant across restarts, and new for each clone or restored copy."""

    role: str
    volume: str
    replica_id: str
    replica_directory: str
    output_directory: str
    binary_directory: str
    seed: int
    delay_seconds: float
    process_id: str = ""
    device_name: str = ""
    access: str = "write"
    has_slow_link: bool = False

    def get_client_config(self) -> Path:
        suffix = "-relay" if self.has_slow_link else ""
        return Path(self.output_directory, "cluster", f"{self.device_name}{suffix}.toml")

    def create_token(self, expiry: str) -> str:
        command = [str(Path(self.binary_directory, "lazypage")), "token", "create", "--json"]
        command += ["--config", str(Path(self.output_directory, "cluster", "client.toml"))]
        command += ["--volume", self.volume, "--access", self.access]
        command += ["--device", self.device_name, "--expires", expiry]
        output = subprocess.run(command, capture_output=True, check=True)
        return str(json.loads(output.stdout)["token"])

    def open_recorder(self) -> Recorder:
        path = Path(self.output_directory, "history", f"{self.process_id}.jsonl")
        fields = {"replica": self.replica_id, "process": self.process_id}
        return Recorder(path, volume=self.volume, device=self.device_name, **fields)


@dataclass
class Write:
    """`preconditions` pairs queries with the results that must hold just before the commit."""

    operation_id: str
    workload: str
    statements: list[Event]
    preconditions: list[tuple[str, str]] = field(default_factory=list)
    list_key: int | None = None
    # The row that a write replaces, if it may be a background write or follow one.
    row_name: str | None = None
    job_cell: tuple[int, str] | None = None
    flag_id: int | None = None


class Workload:
    """Generates writes and queries."""

    def __init__(self, config: DeviceConfig) -> None:
        self.config = config
        self.random = random.Random(f"{config.seed}/{config.process_id}")
        self.recorder = config.open_recorder()
        self.operation_numbers = itertools.count()
        self.last_list_key = 0

    def create_write(self, workload: str) -> Write:
        operation_id = f"{self.config.process_id}.{next(self.operation_numbers)}"
        sql = f"INSERT INTO journal (operation_id) VALUES ('{operation_id}')"
        return Write(operation_id, workload, [build_statement(sql)])

    def generate_append(self) -> Write:
        write = self.create_write("append")
        write.list_key = self.last_list_key = self.random.randrange(LIST_COUNT)
        sql = (
            f"UPDATE list SET elements = elements || ' {write.operation_id}' "
            f"WHERE key = {write.list_key} RETURNING elements"
        )
        write.statements.append(build_statement(sql))
        return write

    def generate_blind_write(self) -> Write:
        """Generates a write that does not depend on an earlier read by the application."""
        choice = self.random.random()
        if choice < 0.45:
            return self.generate_append()
        if choice < 0.7:
            write = self.create_write("transfer")
            source, target = self.random.sample(range(ACCOUNT_COUNT), 2)
            amount = self.random.randint(1, 30)
            update = "UPDATE account SET balance = balance"
            write.statements += [
                build_statement(f"{update} - {amount}, padding = ? WHERE id = {source}", 900),
                build_statement(f"{update} + {amount} WHERE id = {target} RETURNING balance"),
            ]
        elif choice < 0.76:
            write = self.create_write("parent_and_child")
            child_values = f"NULL, last_insert_rowid(), '{write.operation_id}'"
            write.statements += [
                build_statement(f"INSERT INTO parent VALUES (NULL, '{write.operation_id}')"),
                build_statement(f"INSERT INTO child VALUES ({child_values})"),
            ]
        elif choice < 0.995:
            write = self.create_write("document")
            document_id = self.random.randrange(DOCUMENT_COUNT)
            write.row_name = f"document/{document_id}"
            sql = f"REPLACE INTO document VALUES ({document_id}, ?)"
            write.statements.append(build_statement(sql, self.random.choice([0, 300, 5000, 20000])))
        else:
            write = self.create_write("attachment")
            body_size = self.random.choice([10, 10, 200_000, 2_500_000])
            sql = "REPLACE INTO attachment VALUES (1, ?)"
            write.statements.append(build_statement(sql, body_size))
        return write

    def generate_document_write(self, document_id: int, body_size: int) -> Write:
        write = self.create_write("document")
        write.row_name = f"document/{document_id}"
        sql = f"REPLACE INTO document VALUES ({document_id}, ?)"
        write.statements.append(build_statement(sql, body_size))
        return write

    def generate_migration(self, mode: Mode) -> Write:
        """Generates a write that moves, frees or truncates pages, and changes only the journal."""
        write = self.create_write("migration")
        statements = ["CREATE INDEX IF NOT EXISTS by_size ON document (length(body))"]
        statements += ["DROP INDEX IF EXISTS by_size", *["VACUUM"] * 2 * (mode == "strict")]
        write.statements.append(build_statement(self.random.choice(statements)))
        return write

    def generate_job_write(self) -> Write:
        write = self.create_write("job")
        job_id, column = self.random.randrange(JOB_COUNT), self.random.choice(JOB_COLUMNS)
        write.job_cell = (job_id, column)
        sql = f"UPDATE job SET {column} = '{write.operation_id}' WHERE id = {job_id}"
        write.statements.append(build_statement(sql))
        return write

    def generate_idempotent_write(self) -> Write:
        """Generates a write that changes nothing if another device has set its flag."""
        write = self.create_write("flag")
        write.flag_id = int(time.monotonic() / 2)
        condition = f"WHERE NOT EXISTS (SELECT 1 FROM flag WHERE id = {write.flag_id})"
        sql = f"INSERT INTO journal (operation_id) SELECT ('{write.operation_id}') {condition}"
        write.statements = [
            build_statement(sql),
            build_statement(f"INSERT OR IGNORE INTO flag VALUES ({write.flag_id})"),
        ]
        return write

    def generate_read_modify_write(self, run_query: Callable[[str], list[Row]]) -> Write:
        """Generates a write of absolute values, which loses updates unless its read is checked."""
        if self.random.random() < 0.5:
            write = self.create_write("absolute_append")
            write.list_key = self.random.randrange(LIST_COUNT)
            query = f"SELECT elements FROM list WHERE key = {write.list_key}"
            rows = run_query(query)
            elements = f"{rows[0][0]} {write.operation_id}"
            updates = [f"UPDATE list SET elements = '{elements}' WHERE key = {write.list_key}"]
        else:
            write = self.create_write("absolute_transfer")
            source, target = self.random.sample(range(ACCOUNT_COUNT), 2)
            query = f"SELECT id, balance FROM account WHERE id IN ({source}, {target}) ORDER BY id"
            rows = run_query(query)
            amount = self.random.randint(1, 30)
            updates = [
                f"UPDATE account SET balance = {balance + difference} WHERE id = {account_id}"
                for (account_id, balance), difference in zip(rows, (amount, -amount), strict=True)
            ]
        write.preconditions.append((query, encode_rows(rows)))
        write.statements += map(build_statement, updates)
        return write

    def generate_query(self) -> str:
        return self.random.choice(
            [
                TOTAL_QUERY,
                TOTAL_QUERY,
                SCAN_QUERY,
                JOB_QUERY,
                f"{LIST_QUERY_PREFIX}{self.random.randrange(LIST_COUNT)}",
                f"{LIST_QUERY_PREFIX}{self.last_list_key}",
                f"{LIST_QUERY_PREFIX}{self.last_list_key}",
                f"SELECT body FROM document WHERE id = {self.random.randrange(DOCUMENT_COUNT)}",
                "SELECT balance, id FROM account ORDER BY balance, id",
                "SELECT * FROM journal ORDER BY sequence DESC LIMIT 3",
            ]
        )

    def sleep_randomly(self) -> None:
        time.sleep(self.random.uniform(0, 2 * self.config.delay_seconds))
