#!/usr/bin/env python3
"""Checks that a hot volume of `checked` writers recovers after its leader is paused (K22, K23).

Usage, from the repository root: collapse.py BINARY_DIRECTORY

One node and its store share one CPU, and `lazypage-sim` runs workloads/hot.toml on the other CPUs.

1. Calibration. Short runs find the load that keeps the node's CPU 65% busy, so that the result
   does not depend on the speed of the machine or of the build.
2. Trials. At that load, the node gets SIGSTOP for 8 s. A trial's figure is the goodput from 20 s to
   40 s after SIGCONT, as a fraction of the offered rate. A volume that recovers has at least 1.
   The first trial has hot.toml's transactions. In the second, no two devices write the same row.

The last line is the lower figure. The exit code is 1 if it is below 0.95, 2 if a run is invalid,
and otherwise 0. Needs Linux, three idle CPUs, 1 GB of disk and about four minutes.
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path
from typing import Any

WORKLOAD_FILE = Path("workloads/hot.toml")
# A tenth of the workload's rows still gives each of its 300 devices its own technician.
ROWS_PER_DEVICE = 800
TARGET_UTILIZATION = 0.65
UTILIZATION_TOLERANCE = 0.07
MAX_CALIBRATION_COUNT = 5
STEADY_SECONDS = range(4, 12)
PAUSE_SECONDS = range(12, 20)
RECOVERY_SECONDS = range(40, 60)
MIN_STEADY_RATIO = 0.85
MIN_RECOVERY_RATIO = 0.95
# `lazypage-sim` starts its load this long after it has logged its `gc` phase.
START_DELAY_S = 0.5
SETTLE_TIMEOUT_S = 300
# Edits of field_service.toml. `use_part` still reads a missing page, but no shared row changes.
CONFLICT_FREE_REPLACEMENTS = {
    "use_part = 15, complete_job = 9, swap_jobs = 3": "use_part = 18, complete_job = 9",
    "SELECT stock_quantity FROM part WHERE id = :part_id AND stock_quantity >= :quantity": (
        "SELECT latitude FROM site WHERE id = :next_site_id"
    ),
    '{ sql = "UPDATE part SET stock_quantity = :stock_quantity - :quantity '
    'WHERE id = :part_id" },': "",
    "(SELECT coalesce(sum(quantity), 0) FROM part_usage WHERE id > :initial_usage_id)": "0",
}


def remove_conflicts(schema_file: Path) -> None:
    text = schema_file.read_text()
    for old_text, new_text in CONFLICT_FREE_REPLACEMENTS.items():
        if text.count(old_text) != 1:
            raise RuntimeError(f"expected {schema_file.name} to contain {old_text!r} once")
        text = text.replace(old_text, new_text)
    schema_file.write_text(text)


def write_workload(path: Path, load_factor: float) -> float:
    """Writes hot.toml with `load_factor` times its commit rate, and returns that rate.

    A factor below 1 lowers each device's rate. A factor above 1 adds devices instead, because a
    round trip of the bad link limits the rate of one device.
    """
    device_factor, rate_factor = max(load_factor, 1), min(load_factor, 1)
    text = WORKLOAD_FILE.read_text()
    header, separator, groups = text.partition("[[devices]]")
    groups = re.sub(
        r"(?m)^count = (.+)",
        lambda match: f"count = {round(int(match[1]) * device_factor)}",
        groups,
    )
    groups = re.sub(
        r"(?m)^rate_per_s = (.+)",
        lambda match: f"rate_per_s = {float(match[1]) * rate_factor}",
        groups,
    )
    workload = tomllib.loads(header + separator + groups)
    row_count = ROWS_PER_DEVICE * sum(group["count"] for group in workload["devices"])
    header = re.sub(r"(?m)^row_count = .+", f"row_count = {row_count}", header)
    path.write_text(header + separator + groups)
    return float(sum(group["count"] * group["rate_per_s"] for group in workload["devices"]))


def read_cpu_seconds(process_id: int) -> float:
    """Returns the CPU time of `process_id` and its child processes."""
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        try:
            fields = (path / "stat").read_text().rsplit(")", 1)[1].split()
        except (OSError, IndexError):
            continue
        if process_id in (int(path.name), int(fields[1])):
            tick_count += sum(map(int, fields[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def observe_load(simulator: subprocess.Popen[str], node_id: int, has_pause: bool) -> float:
    """Pauses the node if `has_pause`, and returns its CPU utilization during STEADY_SECONDS."""
    assert simulator.stderr is not None
    setup_log = ""
    while not (line := simulator.stderr.readline()).startswith("gc:"):
        setup_log += line
        if not line:
            raise RuntimeError(f"lazypage-sim exited during its setup:\n{setup_log}")
    start_time = time.monotonic() + START_DELAY_S
    sleep_until(start_time + STEADY_SECONDS.start)
    initial_cpu_seconds = read_cpu_seconds(node_id)
    sleep_until(start_time + STEADY_SECONDS.stop)
    utilization = (read_cpu_seconds(node_id) - initial_cpu_seconds) / len(STEADY_SECONDS)
    if has_pause:
        os.kill(node_id, signal.SIGSTOP)
        try:
            sleep_until(start_time + PAUSE_SECONDS.stop)
        finally:
            os.kill(node_id, signal.SIGCONT)
    return utilization


def run_workload(
    options: argparse.Namespace, load_factor: float, has_pause: bool, has_conflicts: bool = True
) -> tuple[Any, float, float]:
    """Runs on a new cluster. Returns the report, the offered rate and the node's utilization."""
    server_cpu, *device_cpus = map(str, sorted(os.sched_getaffinity(0)))
    if len(device_cpus) < 2:
        raise RuntimeError(f"expected at least 3 CPUs, found {len(device_cpus) + 1}")
    lazypage = options.binary_directory.resolve() / "lazypage"
    duration_s = RECOVERY_SECONDS.stop if has_pause else STEADY_SECONDS.stop
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        shutil.copytree(WORKLOAD_FILE.parent, directory, dirs_exist_ok=True)
        if not has_conflicts:
            remove_conflicts(directory / "field_service.toml")
        offered_rate = write_workload(directory / "hot.toml", load_factor)
        cluster_flags: list[str | Path] = ["--data-dir", directory / "cluster"]
        port_flags = ["--base-port", options.base_port] if options.base_port else []
        simulator_command: list[Any] = [
            *["taskset", "--cpu-list", ",".join(device_cpus), lazypage.with_name("lazypage-sim")],
            *["run", directory / "hot.toml", "--mode", "checked", "--skip-integrity-check"],
            *["--duration-s", str(duration_s), "--drain-s", "1", "--overload-test"],
            *["--work-dir", directory / "work"],
            *["--config", directory / "cluster/client.toml", "--report", directory / "report.json"],
        ]
        if options.check_history and has_pause:
            simulator_command += ["--history", directory / "history"]
        simulator = None
        try:
            subprocess.run(
                [
                    *["taskset", "--cpu-list", server_cpu, lazypage, "cluster", "up", "--detach"],
                    *["--nodes", "1", "--shards", "1", *cluster_flags, *port_flags],
                ],
                stdout=subprocess.DEVNULL,
                check=True,
            )
            status = json.loads(
                subprocess.check_output([lazypage, "cluster", "status", "--json", *cluster_flags])
            )
            (node_id,) = (
                process["pid"] for process in status["processes"] if process["role"] == "node"
            )
            simulator = subprocess.Popen(
                simulator_command,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
                process_group=0,
            )
            utilization = observe_load(simulator, node_id, has_pause)
            simulator.communicate(timeout=SETTLE_TIMEOUT_S)
        finally:
            if simulator and simulator.poll() is None:
                os.killpg(simulator.pid, signal.SIGKILL)
                simulator.wait()
            subprocess.run(
                [lazypage, "cluster", "down", *cluster_flags], capture_output=True, check=False
            )
        report = json.loads((directory / "report.json").read_text())
    if report["violations"]:
        raise RuntimeError(f"the run has violations: {report['violations'][:3]}")
    return report, offered_rate, utilization


def compute_goodput(report: Any, seconds: range) -> float:
    counts: list[int] = report["commits_by_second"]
    return statistics.mean(counts[second] if second < len(counts) else 0 for second in seconds)


def calibrate_load(options: argparse.Namespace) -> float:
    """Returns the load factor at which the node's CPU utilization is about TARGET_UTILIZATION."""
    load_factor = 0.75
    for _ in range(MAX_CALIBRATION_COUNT):
        _, offered_rate, utilization = run_workload(options, load_factor, has_pause=False)
        print(
            f"calibration: {offered_rate:.0f} writes/s use {utilization:.0%} of the node's CPU",
            flush=True,
        )
        load_factor *= TARGET_UTILIZATION / utilization
        if abs(utilization - TARGET_UTILIZATION) <= UTILIZATION_TOLERANCE:
            return load_factor
    raise RuntimeError(
        f"{MAX_CALIBRATION_COUNT} runs did not reach a utilization of {TARGET_UTILIZATION}"
    )


def run_trial(options: argparse.Namespace, load_factor: float, has_conflicts: bool) -> float:
    """Returns the goodput during RECOVERY_SECONDS, as a fraction of the offered rate."""
    report, offered_rate, utilization = run_workload(
        options, load_factor, has_pause=True, has_conflicts=has_conflicts
    )
    steady_rate, recovery_rate = (
        compute_goodput(report, seconds) for seconds in (STEADY_SECONDS, RECOVERY_SECONDS)
    )
    print(f"trial with {has_conflicts=}: {offered_rate:.0f} writes/s offered")
    print(f"  commits by second: {report['commits_by_second']}")
    print(f"  before the pause: {steady_rate:.0f} commits/s at {utilization:.0%} of the node's CPU")
    print(
        f"  20 to 40 s after it: {recovery_rate:.0f} commits/s, "
        f"{report['unresolved_write_count']} unresolved",
        flush=True,
    )
    if steady_rate < MIN_STEADY_RATIO * offered_rate:
        raise RuntimeError(
            f"goodput before the pause is below {MIN_STEADY_RATIO} of the offered rate"
        )
    return recovery_rate / offered_rate


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "binary_directory", type=Path, help="holds the release builds of lazypage and lazypage-sim"
    )
    parser.add_argument(
        "--load-factor", type=float, help="multiplies hot.toml's rate, and skips the calibration"
    )
    parser.add_argument(
        "--base-port", help="the first of the cluster's five ports (default: free ports)"
    )
    parser.add_argument("--check-history", action="store_true", help="checks each trial's history")
    options = parser.parse_args()
    load_factor = options.load_factor or calibrate_load(options)
    ratio = min(run_trial(options, load_factor, has_conflicts) for has_conflicts in (True, False))
    print(
        f"lowest goodput after the pause / offered rate (expected at least {MIN_RECOVERY_RATIO}):"
    )
    print(f"{ratio:.2f}")
    return int(ratio < MIN_RECOVERY_RATIO)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
