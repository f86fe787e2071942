"""A device that uses the SQLite extension."""

import contextlib
import ctypes
import json
import sqlite3
import time
import urllib.parse
from collections.abc import Iterator
from dataclasses import asdict
from pathlib import Path
from typing import Any

from common import HEAD_QUERY, Event, Row, build_parameters, encode_rows
from workload import DeviceConfig, Workload


class ExtensionDevice(Workload):
    """A device that uses the system's SQLite library with the loadable extension."""

    def __init__(self, config: DeviceConfig) -> None:
        super().__init__(config)
        # Some Python builds lack load_extension. The extension registers its VFS process-wide.
        library = ctypes.CDLL("libsqlite3.so.0")
        handle = ctypes.c_void_p()
        library.sqlite3_open(b":memory:", ctypes.byref(handle))
        library.sqlite3_enable_load_extension(handle, 1)
        path = Path(config.binary_directory, "liblazypage_sqlite.so")
        if library.sqlite3_load_extension(handle, bytes(path), None, None) != 0:
            raise RuntimeError(f"sqlite3_load_extension failed for {path}")
        parameters = {
            "vfs": "lazypage",
            "replica": config.replica_directory,
            "config": str(config.get_client_config()),
            "timeout": "1s",
            "offline": "1",
        }
        uri = f"file:{config.volume}?{urllib.parse.urlencode(parameters)}"
        while True:
            try:
                self.connection = sqlite3.connect(uri, uri=True, isolation_level=None)
                self.connection.execute("SELECT lazypage_set_offline(0)").fetchall()
                return
            except sqlite3.OperationalError:
                uri = uri.removesuffix("&offline=1")
                time.sleep(0.2)

    @contextlib.contextmanager
    def record_call(self, event_type: str, **fields: Any) -> Iterator[Event]:
        """Like `Recorder.record_call`, for errors of the sqlite3 module."""
        with self.recorder.record_call(event_type, **fields) as event:
            try:
                yield event
            except sqlite3.Error as error:
                self.connection.rollback()
                (text,) = self.connection.execute("SELECT lazypage_last_error()").fetchone()
                details = json.loads(text or "{}")
                event["error"] = details.get("error", error.sqlite_errorname)
                if error.sqlite_errorname in ("SQLITE_CORRUPT", "SQLITE_NOTADB"):
                    event["error"] = error.sqlite_errorname
                event["message"] = f"{error.sqlite_errorname}: {error}: {text}"[:400]
                if details.get("transaction_id"):
                    event["error_transaction_id"] = details["transaction_id"]

    def run_query(self, sql: str) -> list[Row]:
        return self.connection.execute(sql).fetchall()

    def run_write(self) -> None:
        with self.record_call("interactive_transaction"):
            self.connection.execute("BEGIN")
            rows = self.run_query(HEAD_QUERY)
            if self.random.random() < 0.5:
                write = self.generate_blind_write()
            else:
                write = self.generate_read_modify_write(self.run_query)
            write.preconditions.append((HEAD_QUERY, encode_rows(rows)))
            for statement in write.statements:
                parameters = build_parameters(statement, write.operation_id)
                self.connection.execute(statement["sql"], parameters).fetchall()
            self.recorder.record_event(
                "write_invoke", **asdict(write), mode="extension", retry=False
            )
            with self.record_call("write", operation=write.operation_id) as event:
                self.connection.execute("COMMIT")
                event.update(status="committed", lsn=rows[0][0] + 1)

    def run_writer(self) -> None:
        while True:
            self.sleep_randomly()
            if self.random.random() < 0.4:
                self.recorder.record_event("sync_invoke")
                with self.record_call("sync") as event:
                    report = json.loads(self.run_query("SELECT lazypage_sync()")[0][0])
                    event.update(lsn=report["lsn"], committed=[])
            if self.random.random() < 0.6:
                self.run_write()
                continue
            sql = self.generate_query()
            with self.record_call("read", sql=sql) as event:
                queued_write_count = json.loads(self.run_query("SELECT lazypage_status()")[0][0])[
                    "queued_write_count"
                ]
                self.connection.execute("BEGIN")
                sequence = self.run_query(HEAD_QUERY)[0][0]
                rows = encode_rows(self.run_query(sql))
                self.connection.execute("COMMIT")
                event.update(rows=rows, included_write_count=queued_write_count)
                # With a queued commit, `sequence` is provisional and is not an LSN.
                if queued_write_count == 0:
                    event["lsn"] = sequence
