"""Fixtures for the cases that measure time, memory and disk space."""

import contextlib
import dataclasses
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from support import read_process_tree


@dataclasses.dataclass
class Duration:
    cpu: float = 0.0
    wall: float = 0.0

    def __str__(self):
        return f"{self.cpu:.3f} s of CPU time, {self.wall:.3f} s of wall time"


@contextlib.contextmanager
def measure_duration():
    """Yields a Duration of this process, which is set when the block ends."""
    duration, cpu_start, wall_start = Duration(), time.process_time(), time.monotonic()
    yield duration
    duration.cpu, duration.wall = time.process_time() - cpu_start, time.monotonic() - wall_start


def measure_process(command, stdin=subprocess.DEVNULL):
    """Returns the exit code, the CPU seconds, the peak RSS in MiB and the start of stderr."""
    with tempfile.TemporaryFile("w+") as stderr:
        process = subprocess.Popen(command, stdin=stdin, stdout=subprocess.DEVNULL, stderr=stderr)
        # `ru_maxrss` would include the RSS of this process before the exec.
        peak_kib = 0
        while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
            if match := re.search(
                r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text()
            ):
                peak_kib = int(match[1])
            time.sleep(0.005)
        _, status, usage = result
        stderr.seek(0)
        cpu_seconds = usage.ru_utime + usage.ru_stime
        return os.waitstatus_to_exitcode(status), cpu_seconds, peak_kib >> 10, stderr.read(200)


def read_node_cpu_seconds(node_pids):
    """Returns the CPU time of the nodes and their SQL workers."""
    stats = [stat for pid in node_pids for stat in read_process_tree(pid).values()]
    return sum(int(ticks) for stat in stats for ticks in stat[13:17]) / os.sysconf("SC_CLK_TCK")


def build_tables(table_count):
    """Returns the SQL of `table_count` tables with 12 columns, a foreign key and two indexes each."""
    columns = ", ".join(f"column_{index} TEXT" for index in range(10))
    tables = "".join(
        f"""CREATE TABLE table_{index}(id INTEGER PRIMARY KEY, parent_id REFERENCES table_{max(index - 1, 0)}, {columns});
        CREATE INDEX by_parent_{index} ON table_{index}(parent_id);
        CREATE INDEX by_column_{index} ON table_{index}(column_9);"""
        for index in range(table_count)
    )
    return f"BEGIN; {tables} INSERT INTO table_0(id) VALUES (1); COMMIT"
