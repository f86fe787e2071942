"""Runs, pauses and copies the process of a device."""

import contextlib
import os
import signal
import subprocess
import threading
import time
import traceback
from pathlib import Path

from binding_device import BindingDevice
from extension_device import ExtensionDevice
from feed_device import FeedDevice
from http_device import HttpDevice
from nodejs_device import NodejsDevice
from server_device import ServerDevice
from watch_device import WatchDevice
from workload import DeviceConfig


def run_device(config: DeviceConfig) -> None:
    parent_process_id = os.getppid()

    def exit_with_parent() -> None:
        while os.getppid() == parent_process_id:
            time.sleep(1)
        os._exit(1)

    def exit_on_exception(arguments: threading.ExceptHookArgs) -> None:
        traceback.print_exception(arguments.exc_value)
        os._exit(1)

    threading.excepthook = exit_on_exception
    if config.role == "nodejs":
        # It forks, so it precedes every thread. It ends with its Node.js process.
        NodejsDevice(config).run_writer()
    threading.Thread(target=exit_with_parent, daemon=True).start()
    if config.role == "extension":
        ExtensionDevice(config).run_writer()
    elif config.role in ("server", "dying_worker"):
        getattr(ServerDevice(config), f"run_{config.role}")()
    elif config.role == "http":
        HttpDevice(config).run_writer()
    elif config.role == "consumer":
        FeedDevice(config).run_consumer()
    elif config.role == "watcher":
        WatchDevice(config).run_watcher()
    else:
        device = BindingDevice(config)
        getattr(device, f"run_{config.role}")()


def pause_process(process: subprocess.Popen[bytes]) -> None:
    """Sends SIGSTOP, and returns once all threads have stopped or the process has exited."""
    process.send_signal(signal.SIGSTOP)
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)


def copy_directory_atomically(process: subprocess.Popen[bytes], source: Path, target: Path) -> None:
    """Copies `source` while `process`, its only writer, is paused."""
    pause_process(process)
    try:
        subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
    finally:
        process.send_signal(signal.SIGCONT)
