#!/usr/bin/env python3
"""Measures a run of `lazypage-sim` whose servers and load generators are separate Linux machines.

Start `sample` on every machine before the load. It appends the CPU time of the machine and of each
program to a file, once a second. `summarize` joins those files with the simulator's `--report` and
`--wake-times`. The machines' clocks must agree within a second.
"""

import argparse
import csv
import itertools
import json
import math
import os
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
BUSY_STATES = ("user", "nice", "system", "irq", "softirq")
KERNEL_THREAD_FLAG = 0x200000


def read_machine_ticks() -> Counter[str]:
    fields = Path("/proc/stat").read_text().split(maxsplit=len(CPU_STATES) + 1)[1:-1]
    return Counter(dict(zip(CPU_STATES, map(int, fields), strict=True)))


def read_process_ticks() -> Counter[tuple[str, str]]:
    """Returns the user and system time of each process, by process id and program name."""
    ticks: Counter[tuple[str, str]] = Counter()
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            prefix, _, fields = (directory / "stat").read_text().rpartition(") ")
            # A kernel thread has no executable, and a name such as kworker/3:1.
            name = prefix.partition("(")[2].partition("/")[0]
            if not int(fields.split()[6]) & KERNEL_THREAD_FLAG:
                name = (directory / "exe").readlink().name.removesuffix(" (deleted)")
        except OSError:
            continue
        ticks[directory.name, name] = sum(map(int, fields.split()[11:13]))
    return ticks


def write_samples(output_path: Path) -> None:
    machine_ticks, process_ticks = read_machine_ticks(), read_process_ticks()
    with output_path.open("a", buffering=1) as output:
        while True:
            time.sleep(1 - time.time() % 1)
            previous_machine_ticks, machine_ticks = machine_ticks, read_machine_ticks()
            previous_process_ticks, process_ticks = process_ticks, read_process_ticks()
            program_ticks: Counter[str] = Counter()
            for (_, name), tick_count in (process_ticks - previous_process_ticks).items():
                program_ticks[name] += tick_count
            sample = {"unix_s": time.time(), "machine": machine_ticks - previous_machine_ticks}
            print(json.dumps(sample | {"programs": program_ticks}), file=output)


def compute_percentile(values: list[float], percent: int) -> float:
    """Returns the nearest-rank percentile, as the simulator's report does."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.nan


def print_wakes(wakes: list[dict[str, str]], start_s: float, end_s: float) -> None:
    latencies_s: defaultdict[tuple[str, str], list[float]] = defaultdict(list)
    for wake in wakes:
        if start_s <= float(wake["start_s"]) < end_s:
            for group in (wake["group"], "total"):
                latencies_s[group, wake["event"]].append(float(wake["latency_ms"]) / 1000)
    for group in sorted({group for group, event in latencies_s if event == "complete"}):
        first_acks_s, completions_s = (latencies_s[group, it] for it in ("first_ack", "complete"))
        print(
            f"  {group:17} wakes={len(completions_s)}"
            f" complete={sum(map(math.isfinite, completions_s)) / len(completions_s):.3%}"
            f" first_ack_p50_s={compute_percentile(first_acks_s, 50):.2f}"
            f" first_ack_p99_s={compute_percentile(first_acks_s, 99):.2f}"
            f" complete_p99_s={compute_percentile(completions_s, 99):.2f}"
        )


def print_cpu(sample_paths: list[Path], report: Any, start_s: int, end_s: int) -> None:
    machine_ticks: Counter[str] = Counter()
    program_ticks: Counter[str] = Counter()
    busy_core_counts = []
    for path in sample_paths:
        ticks: Counter[str] = Counter()
        for sample in map(json.loads, path.read_text().splitlines()):
            if start_s < sample["unix_s"] - report["load_start_unix_s"] <= end_s:
                ticks.update(sample["machine"])
                program_ticks.update(sample["programs"])
        machine_ticks += ticks
        busy_s = sum(ticks[state] for state in BUSY_STATES) / TICKS_PER_S
        busy_core_counts.append(busy_s / (end_s - start_s))
    commit_count = max(1, sum(report["commits_by_second"][start_s:end_s]))

    def format_cost(name: str, tick_count: int) -> str:
        return f"{name}={1000 * tick_count / TICKS_PER_S / commit_count:.2f}"

    print(f"  commits_per_s={commit_count / (end_s - start_s):.0f} busy cores:", end=" ")
    print(*(f"{count:.1f}" for count in busy_core_counts))
    print(
        "  ms per commit:",
        format_cost("machines", sum(machine_ticks[state] for state in BUSY_STATES)),
        *(format_cost(state, machine_ticks[state]) for state in ("softirq", "steal")),
        *(format_cost(name, tick_count) for name, tick_count in program_ticks.most_common(6)),
    )


def print_summary(arguments: argparse.Namespace) -> None:
    report = json.loads(arguments.report.read_text())
    with arguments.wake_times.open() as file:
        wakes = list(csv.DictReader(file))
    print(
        f"violations={report['violation_count']} unresolved={report['unresolved_write_count']}"
        f" lag_p99_ms={report['simulator']['scheduling_lag_ms']['p99']}"
    )
    bounds_s = [0, *arguments.split_at_s, int(report["duration_s"])]
    for start_s, end_s in itertools.pairwise(bounds_s):
        print(f"seconds {start_s} to {end_s}")
        print_wakes(wakes, start_s, end_s)
        print_cpu(arguments.samples, report, start_s, end_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sample").add_argument("output", type=Path)
    summarize = commands.add_parser("summarize")
    summarize.add_argument("report", type=Path)
    summarize.add_argument("wake_times", type=Path)
    summarize.add_argument("samples", type=Path, nargs="+", help="the servers' sample files")
    summarize.add_argument("--split-at-s", type=int, nargs="+", default=[], help="ascending times")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        write_samples(arguments.output)
    else:
        print_summary(arguments)


if __name__ == "__main__":
    main()
