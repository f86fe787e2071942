"""A replica in Node.js, with the methods of `lazypage.Replica` that a writer uses."""

import itertools
import json
import os
import queue
import re
import shutil
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from common import Event

import lazypage

SOURCE_DIRECTORY = Path(__file__).resolve().parent


def assemble_package(binary_directory: Path, package_directory: Path) -> None:
    """Copies the npm package's sources, and adds the addon of `binary_directory`."""
    shutil.copytree(SOURCE_DIRECTORY / "../../bindings/browser/js", package_directory / "js")
    (package_directory / "package.json").write_text('{"type": "module"}')
    command = ["node", "--print", "process.platform + '-' + process.arch"]
    platform = subprocess.run(command, capture_output=True, check=True, text=True).stdout.strip()
    addon_path = package_directory / "native" / f"{platform}.node"
    addon_path.parent.mkdir()
    shutil.copy(binary_directory / "liblazypage_nodejs.so", addon_path)


def decode_object(fields: Event) -> Any:
    if "hex" in fields:
        return bytes.fromhex(fields["hex"])
    return SimpleNamespace(
        **{re.sub("[A-Z]", r"_\g<0>", name).lower(): value for name, value in fields.items()}
    )


def create_error(kind: str, details: SimpleNamespace) -> lazypage.Error:
    error = lazypage.Error(details.message)
    error.kind = kind
    # The checker takes an id for the statement that the write is in the outbox.
    error.transaction_id = details.transaction_id if hasattr(details, "is_queued") else None
    return error


def unwrap_reply(reply: SimpleNamespace) -> Any:
    if hasattr(reply, "error"):
        raise create_error(reply.error.kind, reply.error)
    return reply.result


class Call:
    """A running call, which may exchange several messages."""

    def __init__(self, replica: "NodejsReplica", method: str, *arguments: Any) -> None:
        self.replica, self.id = replica, str(next(replica.call_ids))
        self.messages: queue.SimpleQueue[SimpleNamespace] = queue.SimpleQueue()
        replica.calls[self.id] = self
        self.send_message(method=method, callArguments=arguments)

    def send_message(self, **fields: Any) -> None:
        line = json.dumps({"id": self.id, **fields}, default=lambda blob: {"hex": blob.hex()})
        with self.replica.output_lock:
            try:
                print(line, file=self.replica.output, flush=True)
            except BrokenPipeError:
                os._exit(0)


class NodejsReplica:
    """Replaces the current process by Node.js, so that faults hit that. A child continues here."""

    def __init__(self, package_directory: Path, options: Event) -> None:
        (request_input, request_output), (reply_input, reply_output) = os.pipe(), os.pipe()
        if os.fork():
            os.dup2(request_input, 0)
            os.dup2(reply_output, 1)
            script_path = SOURCE_DIRECTORY / "nodejs_device.mjs"
            os.execlp("node", "node", script_path, package_directory, json.dumps(options))
        os.close(request_input)
        os.close(reply_output)
        self.output, self.output_lock = os.fdopen(request_output, "w"), threading.Lock()
        self.call_ids = itertools.count()
        self.calls: dict[str, Call] = {}
        threading.Thread(target=self.receive_messages, args=[reply_input], daemon=True).start()

    def receive_messages(self, descriptor: int) -> None:
        for line in os.fdopen(descriptor, errors="replace"):
            # SIGKILL can truncate the last line.
            if line.endswith("\n"):
                message = json.loads(line, object_hook=decode_object)
                is_last = hasattr(message, "result") or hasattr(message, "error")
                call = self.calls.pop(message.id) if is_last else self.calls[message.id]
                call.messages.put(message)
        os._exit(0)

    def run_call(self, method: str, *arguments: Any) -> Any:
        return unwrap_reply(Call(self, method, *arguments).messages.get())

    def query(self, sql: str, confirmed_only: bool) -> Any:
        return self.run_call("query", sql, [], {"confirmedOnly": confirmed_only})

    def watch(self, sql: str) -> Iterator[Any]:
        """An error is raised by `next`, and does not end the iterator."""
        messages = Call(self, "watch", sql, []).messages
        return map(lambda message: unwrap_reply(message.report), iter(messages.get, None))

    def sync(self) -> Any:
        report = self.run_call("sync")
        report.committed = [(commit.transaction_id, commit.lsn) for commit in report.committed]
        return report

    def list_outbox(self) -> Any:
        entries = self.run_call("listOutbox")
        for entry in entries:
            entry.error = entry.error and create_error(entry.error, entry)
        return entries

    def get_status(self) -> Any:
        return self.run_call("getStatus")

    def set_offline(self, is_offline: bool) -> None:
        self.run_call("setOffline", is_offline)

    def discard_write(self, transaction_id: str) -> None:
        self.run_call("discardWrite", transaction_id)
