#!/usr/bin/env python3
"""Measures goodput and latency under overload, by default on nodes that have one core each.

Usage: overload.py [OPTION...] volume|neighbors|recovery|wakes|largest

volume     One volume's goodput at several multiples of its capacity, with --writers devices.
neighbors  The p99 of 20 other volumes of that node: alone, and beside such a volume.
recovery   One volume whose devices also read and wake, in a burst of further devices: its goodput,
           its completed wakes, and the time after the burst until the p99 is normal again.
wakes      The completed wakes per second in a burst, and the time until the p99 is normal again.
largest    The groups of the largest database of workloads/national.toml, alone, on three nodes.

Each scenario but the last first runs the loads of --loads, as multiples of --capacity. The highest
goodput of those is the capacity. Then it offers three times that. It needs Linux. The nodes and
stores use the first cores of this process's affinity, and the devices the others.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import re
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from collapse import read_cpu_seconds

Report = dict[str, Any]

ROOT = Path(__file__).resolve().parent.parent
OVERLOAD_FACTOR = 3
# Gives each writer its own technician.
ROWS_PER_WRITER = 800
ROWS_PER_CUSTOMER = 4000
# The writers connect in the first seconds. Goodput is measured afterwards.
CONNECTIONS_PER_S = 200
SETTLING_S = 8
# The load starts this long after the phase `gc`.
START_DELAY_S = 0.5
BURST_START_S = 12
BASE_LOAD = 0.7
RECOVERY_S = 25
# A second is normal if its p99 is at most this multiple of the highest one before the burst.
NORMAL_P99_FACTOR = 1.25
WAKE_STEPS = '["list_jobs", "read_job", "job_update*4"]'
# The steps of a wake in workloads/national.toml, its commits, and their share of all commits.
NATIONAL_WAKE_STEPS = json.dumps(["list_jobs", "job_view", *["job_update", "read_last_change"] * 3])
NATIONAL_WAKE_COMMIT_COUNT = 3
NATIONAL_WAKE_SHARE = 0.125
# The load of the scenario `recovery` outside its burst, as a share of the capacity.
VOLUME_BASE_LOAD = 0.5
# A device has priority for this long after it has connected.
WAKE_DURATION_S = 10
NODE_COUNTERS = {
    "commits": 'writes_total{result="committed"}',
    "refused writes": 'writes_total{result="refused"}',
    "SQL runs": "inline_scripts_total",
    "exchanges": 'request_seconds_count{operation="exchange"}',
    "fetches": 'request_seconds_count{operation="fetch"}',
    "deferrals": "deferred_requests_total",
    "refused connections": "refused_connections_total",
}


def format_header(schema: str) -> str:
    paths = [ROOT / f"workloads/{schema}.toml", ROOT / "benchmarks/workloads/links.toml"]
    return f"format = 1\ninclude = {json.dumps(list(map(str, paths)))}\nseed = 1\n"


def format_table(kind: str, **fields: object) -> str:
    return f"[[{kind}]]\n" + "".join(f"{key} = {value}\n" for key, value in fields.items())


def format_databases(name: str, count: int, row_count: int, schema: str = "field_service") -> str:
    fields = {"count": count, "row_count": row_count, "size_skew": 0, "backlog": '"job_update"'}
    return format_table("databases", name=f'"{name}"', schema=f'"{schema}"', **fields)


def format_devices(name: str, databases: str, link: str, **fields: object) -> str:
    names = {"name": f'"{name}"', "databases": f'"{databases}"', "link": f'"{link}"'}
    return format_table("devices", **names, initial_state='"warm"', **fields)


def format_writers(options: argparse.Namespace, rate: float) -> str:
    """Returns the devices of workloads/hot.toml, which offer `rate` writes/s together."""
    text = format_databases("hot", 1, ROWS_PER_WRITER * options.writers)
    for link, share in [("bad", 0.8), ("lte", 0.2)]:
        text += format_devices(
            f"{link}_writers",
            "hot",
            link,
            count=round(share * options.writers),
            first_wake_s=[0, options.writers // CONNECTIONS_PER_S],
            awake_s=3600,
            on_wake='["list_jobs"]',
            rate_per_s=rate / options.writers,
            while_awake=f'"{options.step}"',
        )
    return text


def format_neighbors() -> str:
    text = format_databases("neighbors", 20, 8000)
    for link in ["bad", "lte", "loopback"]:
        fields = {"count": 100, "first_wake_s": [0, 2], "awake_s": 3600, "rate_per_s": 0.25}
        text += format_devices(
            f"{link}_neighbors", "neighbors", link, while_awake='"update_status"', **fields
        )
    return text


def format_wakes(name: str, rate: float, start_s: int, end_s: int) -> str:
    fields = {"commits_behind": 10, "awake_s": 10, "on_wake": WAKE_STEPS}
    count, times = max(1, round(rate * (end_s - start_s))), [start_s, end_s]
    return format_devices(name, "customers", "bad", count=count, first_wake_s=times, **fields)


def set_affinity(process_id: int, cores: set[int]) -> None:
    """Confines all threads and descendants of `process_id` to `cores`."""
    for task in Path(f"/proc/{process_id}/task").glob("*"):
        # A thread or a SQL worker may exit meanwhile.
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            os.sched_setaffinity(int(task.name), cores)
            for child_id in (task / "children").read_text().split():
                set_affinity(int(child_id), cores)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, directory: Path) -> Iterator[dict[int, int]]:
    """Starts nodes and stores. Yields the core that each process id gets during the load."""
    command = [str(options.binaries / "lazypage"), "cluster"]
    flags = ["--data-dir", str(directory / "cluster")]
    cores = sorted(os.sched_getaffinity(0))
    # A process sizes its thread pools by its affinity when it starts.
    start_command = ["taskset", "--cpu-list", str(cores[0]), *command, "up", "--detach", *flags]
    sizes = ["--nodes", str(options.nodes), "--shards", str(1 if options.nodes == 1 else 12)]
    try:
        subprocess.run([*start_command, *sizes], check=True, stdout=subprocess.DEVNULL)
        status = json.loads(subprocess.check_output([*command, "status", "--json", *flags]))
        server_cores = {
            process["pid"]: cores[int("".join(filter(str.isdigit, process["name"]))) - 1]
            for process in status["processes"]
        }
        for process_id in server_cores:
            set_affinity(process_id, set(cores))
        yield server_cores
    finally:
        subprocess.run([*command, "down", *flags], check=False, capture_output=True)


def read_counters(directory: Path) -> list[float]:
    """Returns the sums of NODE_COUNTERS over the nodes of the cluster in `directory`."""
    text = ""
    for path in directory.glob("**/node*.toml"):
        for address in re.findall(r'metrics_listen = "(127[0-9.:]+)"', path.read_text()):
            with urllib.request.urlopen(f"http://{address}/metrics") as reply:
                text += reply.read().decode()
    return [
        sum(map(float, re.findall(rf"(?m)^lazypage_{re.escape(name)} (.+)", text)))
        for name in NODE_COUNTERS.values()
    ]


def run_simulator(
    command: list[Any],
    directory: Path,
    server_cores: dict[int, int],
    window: range,
    duration_s: int,
) -> str:
    """Runs `command`, and describes the work of the nodes in the seconds `window` of its load."""
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as simulator:
        assert simulator.stderr
        # The load follows the phase `gc`.
        log = "".join(itertools.takewhile(lambda line: line[:3] != "gc:", simulator.stderr))
        for process_id, core in server_cores.items():
            set_affinity(process_id, {core})
        time.sleep(window.start)
        initial_values = read_counters(directory)
        initial_cpu_s = sum(map(read_cpu_seconds, server_cores))
        time.sleep(len(window))
        values = zip(NODE_COUNTERS, initial_values, read_counters(directory), strict=True)
        counts = {name: last - first for name, first, last in values}
        cpu_s = sum(map(read_cpu_seconds, server_cores)) - initial_cpu_s
        time.sleep(duration_s - window.stop + START_DELAY_S)
        for process_id in server_cores:
            set_affinity(process_id, os.sched_getaffinity(0))
        log += simulator.stderr.read()
    if simulator.returncode:
        raise RuntimeError(f"lazypage-sim exited with {simulator.returncode}:\n{log[-2000:]}")
    rates = ", ".join(f"{count / len(window):.0f} {name}" for name, count in counts.items())
    return f"{rates}. Per CPU second: {counts['commits'] / cpu_s:.0f} commits"


def run_workload(
    options: argparse.Namespace,
    tables: str,
    window: range,
    duration_s: int,
    schema: str = "field_service",
) -> Report:
    with tempfile.TemporaryDirectory(prefix="overload-") as directory_name:
        directory = Path(directory_name)
        workload_path, report_path = directory / "workload.toml", directory / "report.json"
        header = format_header(schema)
        workload_path.write_text(f"{header}duration_s = {duration_s}\ndrain_s = 1\n{tables}")
        device_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[options.nodes :]))
        with start_cluster(options, directory) as server_cores:
            command = ["taskset", "--cpu-list", device_cores, options.binaries / "lazypage-sim"]
            command += ["run", workload_path, "--mode", "checked", "--skip-integrity-check"]
            command += ["--config", directory / "cluster/client.toml"]
            command += ["--work-dir", directory / "work"]
            command += ["--report", report_path, "--on-disk-percent", "0", "--overload-test"]
            command += ["--history", directory / "history"] if options.check_history else []
            command += ["--cache-dir", options.cache_dir] if options.cache_dir else []
            node_rates = run_simulator(
                command, directory / "cluster", server_cores, window, duration_s
            )
        report: Report = json.loads(report_path.read_text())
    lag_ms = report["simulator"]["scheduling_lag_ms"]["p99"]
    print(f"Per second: {node_rates}. The simulator's lag is {lag_ms:.0f} ms.")
    print("Phases, s:", ", ".join(f"{name} {seconds:.0f}" for name, seconds in report["phases_s"]))
    if options.report_log:
        with options.report_log.open("a") as log:
            print(json.dumps(report), file=log)
    return report


def compute_rate(counts: Sequence[int], start_s: int, end_s: int) -> float:
    return sum(counts[start_s:end_s]) / (end_s - start_s)


def measure_volume(options: argparse.Namespace, rate: float, other_tables: str = "") -> Report:
    start_s = options.writers // CONNECTIONS_PER_S + SETTLING_S
    end_s = start_s + options.duration_s
    report = run_workload(
        options, format_writers(options, rate) + other_tables, range(start_s, end_s), end_s
    )
    report["goodput"] = compute_rate(report["commits_by_second"], start_s, end_s)
    writers = [report["groups"][f"{link}_writers"] for link in ["bad", "lte"]]
    stalls_s = [report["total"]["device_stall_ms"][name] / 1000 for name in ["p50", "p99", "max"]]
    print(
        f"{rate:.0f} writes/s offered: {report['goodput']:.0f} commits/s,",
        f"{report['total']['conflict_rate']:.0%} conflicts. Completed on the bad link and on LTE:",
        *(f"{group['write_completion_ratio']:.0%}" for group in writers),
        "A device's longest wait for a commit (p50, p99, max):",
        *(f"{stall_s:.1f} s" for stall_s in stalls_s),
        flush=True,
    )
    return report


def print_recovery(name: str, p99s_ms: Sequence[float | None], before: range, after: range) -> None:
    """Compares the p99 of each second `after` a burst with those `before` it."""
    p99s = [p99 or float("inf") for p99 in p99s_ms]
    normal_p99s = [p99s[second] for second in before]
    slow_seconds = [
        second for second in after if p99s[second] > NORMAL_P99_FACTOR * max(normal_p99s)
    ]
    recovery_s = max(slow_seconds, default=after.start - 1) + 1 - after.start
    print(f"  {name}: the median p99 before the burst is {statistics.median(normal_p99s):.0f} ms")
    print("  p99 by second after it:", *(f"{p99s[second]:.0f}" for second in after))
    print(f"  the p99 is normal again after {recovery_s} s")


def measure_recovery(options: argparse.Namespace, rate: float, capacity: float) -> Report:
    """Offers `rate` commits/s in the burst. The devices that cause it then go to sleep."""
    connection_s = math.ceil(options.writers / CONNECTIONS_PER_S)
    start_s = BURST_START_S + SETTLING_S + connection_s + WAKE_DURATION_S
    burst = range(BURST_START_S + SETTLING_S, start_s + options.duration_s)
    after = range(burst.stop + connection_s, burst.stop + connection_s + RECOVERY_S)
    wake_rate = NATIONAL_WAKE_SHARE * capacity
    base_rate = VOLUME_BASE_LOAD * capacity - wake_rate
    base_count = round(options.writers * VOLUME_BASE_LOAD / OVERLOAD_FACTOR)
    tables = format_databases("hot", 1, ROWS_PER_WRITER * options.writers, "enterprise")
    for name, count, commit_rate, first_s, awake_s in [
        ("base", base_count, base_rate, 0, 3600),
        (
            "burst",
            options.writers - base_count,
            rate - base_rate - wake_rate,
            burst.start,
            len(burst),
        ),
    ]:
        fields = {
            "count": count,
            "first_wake_s": [first_s, first_s + connection_s],
            "awake_s": awake_s,
        }
        # Half of the steps are reads.
        fields |= {"rate_per_s": 2 * commit_rate / count, "while_awake": '"continuous_work"'}
        tables += format_devices(name, "hot", "bad", on_wake='["list_jobs"]', **fields)
    for name, first_s, last_s in [
        ("early_wakes", 0, burst.start),
        ("rising_wakes", burst.start, start_s),
        ("burst_wakes", start_s, burst.stop),
        ("late_wakes", burst.stop, after.stop),
    ]:
        count = round(wake_rate / NATIONAL_WAKE_COMMIT_COUNT * (last_s - first_s))
        fields = {"count": count, "first_wake_s": [first_s, last_s], "commits_behind": 2000}
        tables += format_devices(
            name, "hot", "bad", awake_s=10, on_wake=NATIONAL_WAKE_STEPS, **fields
        )
    report = run_workload(options, tables, range(start_s, burst.stop), after.stop + 3, "enterprise")
    report["goodput"] = compute_rate(report["commits_by_second"], start_s, burst.stop)
    groups = report["groups"]
    print(
        f"{rate:.0f} commits/s offered: {report['goodput']:.0f} commits/s.",
        "Completed wakes while the load rises, and afterwards:",
        *(
            f"{groups[name]['wake_completion_ratio']:.0%}"
            for name in ["rising_wakes", "burst_wakes"]
        ),
        "A base device's longest wait for a commit (p50, max):",
        *(f"{groups['base']['device_stall_ms'][name] / 1000:.1f} s" for name in ["p50", "max"]),
    )
    print_recovery(
        "commits",
        report["p99_commit_latency_ms_by_second"],
        range(SETTLING_S, burst.start - 3),
        after,
    )
    return report


def measure_wakes(options: argparse.Namespace, rate: float, base_rate: float) -> Report:
    """Offers `rate` wakes/s for the duration of the burst, and `base_rate` before and after it."""
    burst_end_s = BURST_START_S + options.duration_s
    end_s = burst_end_s + (RECOVERY_S if rate > 2 * base_rate else 0)
    tables = format_databases("customers", options.databases, ROWS_PER_CUSTOMER)
    tables += format_wakes("base", base_rate, 0, end_s)
    tables += format_wakes("burst", rate - base_rate, BURST_START_S, burst_end_s)
    report = run_workload(options, tables, range(BURST_START_S + 3, burst_end_s), end_s + 10)
    counts = report["completed_wakes_by_second"]
    report["goodput"] = compute_rate(counts, BURST_START_S + 3, burst_end_s)
    print(f"{rate:.0f} wakes/s offered: {report['goodput']:.0f} completed per second", flush=True)
    if end_s > burst_end_s:
        p99s_ms = report["p99_wake_to_first_ack_ms_by_second"]
        print_recovery("wakes", p99s_ms, range(BURST_START_S), range(burst_end_s, end_s))
    return report


def compare_neighbors(options: argparse.Namespace, capacity: float) -> None:
    end_s = options.writers // CONNECTIONS_PER_S + SETTLING_S + options.duration_s
    alone = run_workload(options, format_neighbors(), range(SETTLING_S, end_s), end_s)["groups"]
    for _ in range(options.run_count):
        beside = measure_volume(options, OVERLOAD_FACTOR * capacity, format_neighbors())["groups"]
        for name in alone:
            first, second = (groups[name]["commit_latency_ms"]["p99"] for groups in (alone, beside))
            second = second or float("inf")
            print(
                f"{name}: p99 {first:.1f} ms alone, {second:.1f} ms beside it",
                f"({second / first - 1:+.0%})",
            )


def measure_largest(options: argparse.Namespace) -> None:
    """Runs national.toml without its small databases, through measure.py."""
    header, *tables = re.split(r"(?m)^(?=\[\[)", (ROOT / "workloads/national.toml").read_text())
    header = header.replace('["enterprise.toml"]', f'["{ROOT}/workloads/enterprise.toml"]')
    with tempfile.TemporaryDirectory(prefix="overload-") as directory_name:
        workload_path, report_path = Path(directory_name, "a.toml"), Path(directory_name, "report")
        workload_path.write_text(header + "".join(text for text in tables if '"largest"' in text))
        command: list[str | Path] = [ROOT / "benchmarks/measure.py", workload_path]
        command += ["--report", report_path]
        command += ["--binary-directory", options.binaries]
        command += ["--cores-per-node", str(options.cores_per_node)]
        command += ["--history", Path(directory_name, "history")] if options.check_history else []
        command += ["--cache-dir", options.cache_dir] if options.cache_dir else []
        subprocess.run(command, check=False)
        report = json.loads(report_path.read_text())
    print(
        f"{compute_rate(report['commits_by_second'], 10, 200):.0f} commits/s,",
        f"{report['unresolved_write_count']} unresolved, {report['violation_count']} violations",
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=["volume", "neighbors", "recovery", "wakes", "largest"])
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    parser.add_argument("--capacity", type=float, default=500, help="an estimate, per second")
    parser.add_argument("--loads", type=float, nargs="*", default=[0.8, 1.0, 1.25])
    parser.add_argument("--run-count", type=int, default=3, help="of the runs in overload")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--cores-per-node", type=int, default=8, help="of the scenario `largest`")
    parser.add_argument("--writers", type=int, default=900)
    parser.add_argument("--step", default="contended_update", help="what each writer runs")
    parser.add_argument("--databases", type=int, default=300, help="of the scenario `wakes`")
    parser.add_argument("--duration-s", type=int, default=30, help="of each measured interval")
    parser.add_argument("--cache-dir", type=Path, help="keeps large databases for later runs")
    parser.add_argument("--check-history", action="store_true")
    parser.add_argument("--report-log", type=Path, help="receives each report, as a line of JSON")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    if options.scenario == "largest":
        measure_largest(options)
        return

    def measure_goodput(rate: float, capacity: float) -> float:
        if options.scenario == "wakes":
            return float(measure_wakes(options, rate, BASE_LOAD * capacity)["goodput"])
        if options.scenario == "recovery":
            return float(measure_recovery(options, rate, capacity)["goodput"])
        return float(measure_volume(options, rate)["goodput"])

    goodputs = [
        measure_goodput(load * options.capacity, options.capacity) for load in options.loads
    ]
    capacity = max(goodputs, default=options.capacity)
    if options.scenario == "neighbors":
        compare_neighbors(options, capacity)
        return
    rate = OVERLOAD_FACTOR * capacity
    goodputs = [measure_goodput(rate, capacity) for _ in range(options.run_count)]
    print(f"lowest share of the highest goodput: {min(goodputs) / max(capacity, *goodputs):.2f}")


if __name__ == "__main__":
    main()
