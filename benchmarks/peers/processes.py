"""Child processes, each in a process group that ends with its context."""

import contextlib
import os
import pathlib
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator, Mapping, Sequence

from link import SERVER_ADDRESS

Command = Sequence[str | pathlib.Path]

is_interrupted = threading.Event()


def check_interruption() -> None:
    if is_interrupted.is_set():
        raise InterruptedError("the comparison was interrupted")


@contextlib.contextmanager
def run_process(
    command: Command, log_path: pathlib.Path, variables: Mapping[str, str] | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `command` in the directory of `log_path`, with `variables` added to the environment."""
    check_interruption()
    with log_path.open("w") as log:
        process = subprocess.Popen(
            command,
            cwd=log_path.parent,
            env={**os.environ, **(variables or {})},
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def wait_for_exit(process: subprocess.Popen[bytes], deadline: float) -> int | None:
    """Returns the exit code, or None if the process still runs at the Unix time `deadline`."""
    while process.poll() is None and time.time() < deadline:
        check_interruption()
        time.sleep(0.05)
    return process.returncode


def run_command(command: Command, directory: pathlib.Path) -> None:
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} failed: {result.stdout}{result.stderr}")


def start_server(
    stack: contextlib.ExitStack, command: Command, directory: pathlib.Path, port: int
) -> None:
    """Returns once the server accepts connections. It runs until `stack` is closed."""
    log_path = directory / f"server{port}.log"
    process = stack.enter_context(run_process(command, log_path))
    while wait_for_exit(process, time.time() + 0.2) is None:
        with contextlib.suppress(ConnectionError), socket.create_connection((SERVER_ADDRESS, port)):
            return
    raise RuntimeError(f"{command[0]} exited: {log_path.read_text()[-2000:]}")
