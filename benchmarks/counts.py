#!/usr/bin/env python3
"""Prints what the servers do per wake of four commits, beside the estimated minimum.

Usage: counts.py [--binaries DIR] WORKLOAD [OPTION OF `lazypage-sim run`...]
For example: counts.py workloads/morning.toml --mode checked --scale 0.02 --load-multiplier 2

It needs Linux, `perf` and root. The kernel's counters run in the first window of the load. Probes
on the allocator, SQLite and zstd slow the nodes down, so they run in a second window.
"""

import argparse
import contextlib
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

COMMITS_PER_WAKE = 4
SETTLING_TIME_S = 5

KERNEL_EVENTS = {
    "CPU, ms": "task-clock",
    "System calls": "raw_syscalls:sys_enter",
    "Context switches": "context-switches",
}
# A statement includes BEGIN and COMMIT. A compilation includes each object of a parsed schema.
PROBED_FUNCTIONS = {
    "Statements": ["sqlite3VdbeHalt"],
    "Compilations": ["sqlite3RunParser"],
    "Allocations of Rust": ["__rust_alloc", "__rust_alloc_zeroed", "__rust_realloc"],
    "Allocations of SQLite": ["sqlite3Malloc"],
    "zstd compressions": ["ZSTD_compressEnd_public"],
    "zstd decompressions": ["ZSTD_decompressDCtx", "ZSTD_decompress_usingDict"],
}
# Estimates for a wake of one handshake, one sync, one fetch and four writes.
MINIMUMS = {
    "CPU, ms": 1.25,
    "System calls": 3,
    "Context switches": 1,
    "Statements": 15,
    "Compilations": 0,
    "Allocations of Rust": 300,
    "zstd compressions": 2,
    "zstd decompressions": 7,
    "Datagrams in": 14,
    "Datagrams out": 14,
}


@dataclass
class Window:
    """Event counts between two Unix times."""

    start_time: float
    end_time: float
    counts: dict[str, float]


def run_command(*arguments: object) -> str:
    """Returns the standard output, or exits with the standard error."""
    result = subprocess.run(
        [str(it) for it in arguments], capture_output=True, text=True, check=False
    )
    if result.returncode != 0:
        sys.exit(f"{arguments[0]} failed: {result.stdout}{result.stderr}")
    return result.stdout


@contextlib.contextmanager
def add_probes(executable: pathlib.Path) -> Iterator[dict[str, str]]:
    """Yields the pattern of the perf events for each row of PROBED_FUNCTIONS."""
    group = f"lazypage_counts_{os.getpid()}"
    symbols = run_command("nm", "--format=just-symbols", executable).split()
    try:
        for row_index, functions in enumerate(PROBED_FUNCTIONS.values()):
            for function in functions:
                # A Rust symbol has a prefix that depends on the compiler.
                mangled = (it for it in symbols if it.startswith("_R") and it.endswith(function))
                probe = f"{group}:row{row_index}_{function}={next(mangled, function)}"
                run_command("perf", "probe", "--no-demangle", "--exec", executable, "--add", probe)
        yield {name: f"{group}:row{index}_*" for index, name in enumerate(PROBED_FUNCTIONS)}
    finally:
        run_command("perf", "probe", "--del", f"{group}:*")


def count_events(events: Mapping[str, str], scope: str, duration_s: float) -> Window:
    """Counts `events` in the processes that the option `scope` of `perf stat` selects."""
    command = ["perf", "stat", "-x,", "--log-fd", "1", scope]
    start_time = time.time()
    output = run_command(*command, "--event", ",".join(events.values()), "sleep", duration_s)
    rows = [line.split(",") for line in output.splitlines() if line[:1].isdigit()]
    counts = {
        name: sum(float(row[0]) for row in rows if row[2].startswith(event.removesuffix("*")))
        for name, event in events.items()
    }
    return Window(start_time, start_time + duration_s, counts)


def print_table(windows: list[Window], report: dict[str, Any], commit_times: list[float]) -> None:
    """`commit_times` are Unix times."""
    values: dict[str, float] = {}
    for window in windows:
        commit_count = sum(window.start_time <= it < window.end_time for it in commit_times)
        if commit_count == 0:
            sys.exit("a window has no commit: lower --window-s")
        print(f"{commit_count / (window.end_time - window.start_time):.0f} commits/s in a window")
        values |= {name: it * COMMITS_PER_WAKE / commit_count for name, it in window.counts.items()}
    for name, field in [
        ("Datagrams in", "datagrams_up"),
        ("Datagrams out", "datagrams_down"),
        ("Requests", "request_count"),
        ("Bytes out", "bytes_down"),
    ]:
        values[name] = report["total"][field] * COMMITS_PER_WAKE / len(commit_times)
    print(f"| Per {COMMITS_PER_WAKE} commits | Measured | Minimum |\n| --- | --- | --- |")
    for name, value in values.items():
        print(f"| {name} | {value:,.1f} | {MINIMUMS.get(name, '')} |")


def measure_workload(
    arguments: argparse.Namespace, options: list[str], directory: pathlib.Path
) -> None:
    """Runs the workload on a new cluster in `directory`."""
    # Probes belong to a file, and must not slow down other processes of the same build.
    executable = pathlib.Path(shutil.copy(arguments.binaries / "lazypage", directory))
    cluster = ["--data-dir", directory / "cluster"]
    report_path, commits_path = directory / "report.json", directory / "commits.csv"
    command = [arguments.binaries / "lazypage-sim", "run", arguments.workload, *options]
    command += ["--config", directory / "cluster/client.toml", "--skip-integrity-check"]
    command += ["--report", report_path, "--commit-times", commits_path]
    run_command(executable, "cluster", "up", "--detach", *cluster)
    try:
        status = json.loads(run_command(executable, "cluster", "status", "--json", *cluster))
        pids = [process["pid"] for process in status["processes"]]
        with (
            add_probes(executable) as probes,
            subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as simulator,
        ):
            windows = []
            for line in simulator.stderr or ():
                print(line, end="", file=sys.stderr)
                if line.startswith("gc: "):  # The last phase of the setup.
                    time.sleep(SETTLING_TIME_S)
                    scope = "--pid=" + ",".join(map(str, pids))
                    windows.append(count_events(KERNEL_EVENTS, scope, arguments.window_s))
                    windows.append(count_events(probes, "--all-cpus", arguments.window_s))
    finally:
        run_command(executable, "cluster", "down", *cluster)
    if simulator.returncode != 0:
        sys.exit("the run failed")
    report = json.loads(report_path.read_text())
    rows = commits_path.read_text().splitlines()[1:]
    print_table(
        windows, report, [report["load_start_unix_s"] + float(row.split(",")[0]) for row in rows]
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binaries", type=pathlib.Path, default=pathlib.Path("target/release"))
    parser.add_argument("--window-s", type=float, default=10)
    parser.add_argument("workload")
    arguments, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_workload(arguments, options, pathlib.Path(directory))


if __name__ == "__main__":
    main()
