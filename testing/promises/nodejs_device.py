"""A device that uses the npm package in Node.js."""

import functools
import threading
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

from binding_device import BindingDevice
from common import CACHE_BYTES, HEAD_QUERY, Event, Mode, Row, build_parameters, encode_rows
from nodejs_replica import Call, NodejsReplica, unwrap_reply
from workload import Write

import lazypage


class AttemptEndedError(Exception):
    """A statement has failed. `reply` begins the next attempt, or ends the transaction."""

    def __init__(self, reply: SimpleNamespace) -> None:
        self.reply = reply


def run_statement(call: Call, sql: str) -> list[Row]:
    call.send_message(sql=sql)
    reply = call.messages.get()
    if not hasattr(reply, "statement_rows"):
        raise AttemptEndedError(reply)
    return [tuple(row) for row in reply.statement_rows]


class NodejsDevice(BindingDevice):
    """Runs the Python device's reads and writes in Node.js, beside transactions with callbacks."""

    has_driver = True

    def open_replica(self, directory: str) -> None:
        options = {
            "volume": self.config.volume,
            "directory": directory,
            "configFile": str(self.config.get_client_config()),
            "timeoutMs": self.random.choice([1000, 3000]),
            "cacheBytes": self.random.choice([CACHE_BYTES, 16 << 20]),
        }
        self.nodejs = NodejsReplica(Path(self.config.output_directory, "package"), options)
        self.replica = cast(lazypage.Replica, self.nodejs)

    def submit_write(
        self, write: Write, is_queued: bool, based_on: str | None, options: Event
    ) -> Any:
        statements = [
            {key: statement[key] for key in ("sql", "bind")}
            | {"parameters": build_parameters(statement, write.operation_id)}
            for statement in write.statements
        ]
        options = options | {"basedOn": based_on or []}
        if transaction_id := options.pop("transaction_id"):
            options["transactionId"] = transaction_id
        return self.nodejs.run_call("queue" if is_queued else "execute", statements, [], options)

    def run_reader_thread(self) -> None:
        while True:
            self.sleep_randomly()
            self.run_random_query()

    def run_attempt(self, call: Call, mode: Mode, group: str) -> SimpleNamespace | None:
        """Records one attempt as a write of its own. Returns the reply that begins the next."""
        write = self.generate_read_modify_write(functools.partial(run_statement, call))
        write.workload = "nodejs_transaction"
        if mode == "strict":
            write.preconditions.append((HEAD_QUERY, encode_rows(run_statement(call, HEAD_QUERY))))
        for statement in write.statements:
            run_statement(call, statement["sql"])
        next_attempts = []

        def commit_attempt() -> Any:
            call.send_message()
            if not hasattr(reply := call.messages.get(), "is_attempt_start"):
                return unwrap_reply(reply)
            # A callback may run again only if its earlier attempt is never applied.
            next_attempts.append(reply)
            error = lazypage.Error("the callback runs again")
            error.kind = "StaleSnapshot"
            raise error

        self.record_write(write, commit_attempt, mode=mode, retry=False, attempt_group=group)
        return next(iter(next_attempts), None)

    def run_transaction(self) -> None:
        mode: Mode = "strict" if self.choose_mode() == "strict" else "checked"
        call = Call(self.nodejs, "transaction", {"mode": mode})
        reply: SimpleNamespace | None = call.messages.get()
        with self.recorder.record_call("interactive_transaction"):
            while reply is not None:
                if not hasattr(reply, "is_attempt_start"):
                    raise AssertionError(f"a transaction without a commit: {unwrap_reply(reply)}")
                try:
                    reply = self.run_attempt(call, mode, f"{self.config.process_id}/{call.id}")
                except AttemptEndedError as end:
                    reply = end.reply

    def run_transaction_thread(self) -> None:
        while True:
            self.sleep_randomly()
            self.run_transaction()

    def discard_refusals(self) -> None:
        for entry, operation_id in self.record_refusals():
            with self.recorder.record_call("resolve", action="discard", operation=operation_id):
                self.replica.discard_write(entry.transaction_id)

    def run_writer(self) -> None:
        self.run_random_query()
        for target in (self.run_reader_thread, self.run_transaction_thread):
            threading.Thread(target=target, daemon=True).start()
        if self.random.random() < 0.5:
            threading.Thread(target=self.run_own_watch_thread, daemon=True).start()
        while True:
            self.sleep_randomly()
            mode, choice = self.choose_mode(), self.random.random()
            if self.replica.get_status().queued_write_count > 30 or choice < 0.15:
                self.run_sync()
                self.discard_refusals()
            elif choice < 0.45:
                self.run_transaction()
            elif choice < 0.65:
                is_retry_enabled = self.random.random() < 0.5
                self.execute_write(self.generate_blind_write(), mode, None, None, is_retry_enabled)
                self.run_random_query()
            elif choice < 0.7:
                self.execute_write(self.generate_blind_write(), mode, is_queued=True)
            elif choice < 0.8:
                self.run_token_write(mode, may_sync=True)
            elif choice < 0.85:
                self.run_repeated_write(mode)
            elif choice < 0.92:
                self.replica.set_offline(True)
                self.run_transaction()
                self.replica.set_offline(False)
            else:
                self.run_offline_batch()
