"""Fixtures for writes from before a replica's first sync, with wall clocks that the case controls."""

import json
import os
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from support import compile_library, wait_until
from support.storage import TunedCluster

RETENTION_SECONDS = 6
DEVICE_SOURCE = """
import json, sys, lazypage
action, config_path, volume, directory = sys.argv[1:]
with lazypage.Client(config_path).open_replica(volume, directory) as replica:
    if action == "queue":
        replica.set_offline(True)
        replica.queue_script("UPDATE counter SET value = value + 1", mode="script")
    else:
        print(json.dumps([write.state for write in replica.sync().conflicts]))
"""
# The wall clock reads the Unix seconds in the file $CLOCK_PATH.
CLOCK_SOURCE = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *seconds;
__attribute__((constructor)) static void map_clock_file(void) {
    const char *path = getenv("CLOCK_PATH");
    if (path) seconds = mmap(0, 8, PROT_READ, MAP_SHARED, open(path, O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (seconds && clock == CLOCK_REALTIME) *time = (struct timespec){*seconds};
    return result;
}
"""


class ManualClock:
    """A wall clock that only `advance_time` moves, for the processes that have `environment`."""

    def __init__(self, unix_seconds: int) -> None:
        self.path = Path(tempfile.mkdtemp()) / "clock"
        self.path.write_bytes(struct.pack("q", unix_seconds))
        self.environment = {
            "LD_PRELOAD": compile_library(CLOCK_SOURCE),
            "CLOCK_PATH": str(self.path),
        }

    def advance_time(self, seconds: int) -> None:
        (unix_seconds,) = struct.unpack("q", self.path.read_bytes())
        with self.path.open("r+b") as file:
            file.write(struct.pack("q", unix_seconds + seconds))


class InheritedClock(ManualClock):
    """The manual clock of the case's own process and its children. The first one restarts the case."""

    def __init__(self) -> None:
        if "CLOCK_PATH" not in os.environ:
            super().__init__(int(time.time()))
            os.execve(sys.executable, sys.orig_argv, {**os.environ, **self.environment})
        self.path = Path(os.environ["CLOCK_PATH"])


class ManualClockCluster(TunedCluster):
    """Outcomes expire after RETENTION_SECONDS of real time, which moves neither wall clock."""

    def __init__(self) -> None:
        unix_seconds = int(time.time())
        self.node_clock, self.device_clock = ManualClock(unix_seconds), ManualClock(unix_seconds)
        period = f'"{RETENTION_SECONDS}s"'
        tuning = f'retention = "0s"\nlease = {period}\noutcome_retention = {period}'
        super().__init__(tuning, environment=self.node_clock.environment)

    def run_sql(self, volume: str, sql: str) -> list[list[int]]:
        return self.get_json("sql", volume, sql, "--replica", self.create_path())["rows"]

    def create_counter(self, volume: str) -> None:
        self.get_json("volume", "create", volume)
        self.run_sql(
            volume, "CREATE TABLE filler(value); CREATE TABLE counter AS SELECT 0 AS value"
        )

    def read_counter(self, volume: str) -> int:
        return self.run_sql(volume, "SELECT value FROM counter")[0][0]

    def expire_outcomes(self, volume: str) -> None:
        """Waits until all earlier outcomes have expired, and advances both clocks accordingly."""
        self.run_sql(volume, "INSERT INTO filler VALUES (1)")
        time.sleep(RETENTION_SECONDS)
        assert wait_until(lambda: len(self.get_json("volume", "log", volume)["commits"]) == 1, 100)
        self.get_json("gc", volume)
        for clock in (self.node_clock, self.device_clock):
            clock.advance_time(RETENTION_SECONDS + 1)

    def run_device(self, action: str, volume: str, directory: Path) -> str:
        command = [sys.executable, "-c", DEVICE_SOURCE, action, self.client_path, volume, directory]
        environment = {**os.environ, **self.device_clock.environment}
        return subprocess.check_output(list(map(str, command)), env=environment, text=True)

    def queue_increment(self, volume: str) -> Path:
        """Returns the directory of a new replica with one queued `script` write."""
        self.run_device("queue", volume, directory := self.create_path())
        return directory

    def sync_replica(self, volume: str, directory: Path) -> list[str]:
        """Returns the state of each write that is not applied."""
        return json.loads(self.run_device("sync", volume, directory))
