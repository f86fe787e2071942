#!/usr/bin/env python3
"""Runs workloads/ageing.toml for one hour, migrates every database, and compares the intervals.

    ageing.py run OUTPUT_DIRECTORY [--server-cores 0-3] [--device-cores 4-7]
    ageing.py summarize OUTPUT_DIRECTORY

Run it from the project's root after `cargo build --release`. Further arguments of `run` go to
`lazypage-sim run`. Object storage has a delay of 30 ms. The three nodes' memory caches together
hold about a tenth of the data, and so do their disk caches. The defaults need 25 GB of memory, 12
GB of disk and `ss`. The exit code is 1 if the run fails, or if the last of its six intervals
exceeds the second by more than 10% in a p99, in CPU time per commit or in memory.
"""

import argparse
import csv
import json
import math
import os
import re
import shutil
import sqlite3
import statistics
import subprocess
import sys
import threading
import time
import tomllib
from collections import defaultdict
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

from soak import Sample, fetch_metrics

# For each of three nodes. The databases have 59 GB at the start, and grow.
CACHE_BYTES_AT_SCALE_1 = 2.5e9
SAMPLE_INTERVAL_S = 10
INTERVAL_COUNT = 6
MAX_GROWTH_RATIO = 1.1
# Fractions of the duration: minutes 25 to 35 of the hour.
MIGRATION_START, MIGRATION_LENGTH = 25 / 60, 10 / 60
MIGRATION_SQL = """
ALTER TABLE job ADD COLUMN escalation_level INTEGER NOT NULL DEFAULT 0;
CREATE INDEX asset_by_name ON asset (name);
CREATE TABLE escalation_rule (id INTEGER PRIMARY KEY, job_type_id INTEGER REFERENCES job_type);
PRAGMA user_version = 2"""
PROBE_SQL = """
WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 30000)
SELECT count(DISTINCT printf('%040d', n * 7919 % 30011)) FROM series"""
COMPARED_ROWS = ["p99 to first_ack, ms", "p99 to complete, ms", "CPU per commit, ms", "PSS, MB"]
LEVEL_ROWS = {
    "PSS, MB": "pss_bytes",
    "PSS of nodes, MB": "node_pss_bytes",
    "PSS of SQL workers, MB": "worker_pss_bytes",
    "Memory caches, MB": "memory_cache_bytes",
    "Disk caches, MB": "disk_cache_bytes",
    "Stored, MB": "store_stored_bytes",
}
RATE_ROWS = {
    "CPU per commit, ms": "cpu_ms",
    "Nodes' CPU per commit, ms": "node_cpu_ms",
    "Scripts per commit": "inline_scripts_total",
    "Page lookups per commit": "page_lookups_total",
    "Probed layers per commit": "probed_layers_total",
    "Pages sent per commit": "pages_sent_total",
    "Gets per commit": "object_get_requests_total",
    "Flushed bytes per commit": "shard_flushed_bytes",
    "Compacted bytes per commit": "shard_compacted_bytes",
    "Checkpoint bytes per commit": "shard_checkpoint_bytes",
    "Bytes between nodes per commit": "peer_bytes",
}


def read_stat_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat, indexed by their numbers in proc_pid_stat(5)."""
    return ["", "", "", *Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()]


def read_process_use(server_roles: dict[int, str]) -> dict[str, float]:
    """Returns the CPU time and PSS of the servers and their children, in total and by role."""
    values: dict[str, float] = defaultdict(float)
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
        try:
            fields = read_stat_fields(pid)
            if pid not in server_roles and int(fields[4]) not in server_roles:
                continue
            rollup = Path(f"/proc/{pid}/smaps_rollup").read_text()
        except OSError:
            continue  # The process has exited.
        for prefix in ("", f"{server_roles.get(pid, 'worker')}_"):
            values[f"{prefix}cpu_ms"] += 10 * sum(map(int, fields[14:18]))
            values[f"{prefix}pss_bytes"] += 1024 * int(re.findall(r"\nPss: +(\d+)", rollup)[0])
    return values


def read_peer_bytes(peer_ports: list[str]) -> dict[str, int]:
    """Returns the bytes that each socket of a connection between nodes has received."""
    condition = " or ".join(f"sport = :{port} or dport = :{port}" for port in peer_ports)
    output = subprocess.check_output(["ss", "-tinHO", condition], text=True)
    pattern = r"(\S+:\d+ +\S+:\d+) .*bytes_received:(\d+)"
    return {" ".join(key.split()): int(count) for key, count in re.findall(pattern, output)}


def measure_probe_ms() -> float:
    """Returns the CPU time of a fixed query, which shows changes in the speed of the host."""
    start_s = time.thread_time()
    sqlite3.connect(":memory:").execute(PROBE_SQL).fetchall()
    return 1000 * (time.thread_time() - start_s)


def record_samples(directory: Path, server_cores: str, stop: threading.Event) -> None:
    first_core, last_core = map(int, server_cores.split("-"))
    os.sched_setaffinity(threading.get_native_id(), range(first_core, last_core + 1))
    cluster_directory = directory / "run/cluster"
    paths = cluster_directory.glob("config/*.toml")
    configs = {path.stem: tomllib.loads(path.read_text()) for path in paths}
    peer_ports = [it["peer_listen"].split(":")[1] for it in configs.values() if "peer_listen" in it]
    peer_bytes: dict[str, int] = {}
    while not stop.wait(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S):
        try:
            metrics = [fetch_metrics(config["metrics_listen"]) for config in configs.values()]
            pid_paths = cluster_directory.glob("run/*.pid")
            roles = {int(path.read_text().split()[0]): path.stem[:-1] for path in pid_paths}
        except OSError as error:
            print(f"no sample: {error}", flush=True)
            continue
        sample = read_process_use(roles)
        for values in metrics:
            for name, value in values.items():
                sample[name] += value
        peer_bytes |= read_peer_bytes(peer_ports)
        sample.update(time=time.time(), peer_bytes=sum(peer_bytes.values()))
        sample["probe_ms"] = measure_probe_ms()
        with (directory / "samples.jsonl").open("a") as output:
            print(json.dumps(sample), file=output)


def migrate_volumes(arguments: argparse.Namespace) -> None:
    """Migrates one volume after another, as docs/guides describes, and records each result."""
    directory, start_time = arguments.directory, time.time()
    command = ["taskset", "-c", arguments.device_cores, arguments.binary_directory / "lazypage"]
    command += ["--config", directory / "run/cluster/client.toml", "--json"]
    volumes = json.loads(subprocess.check_output([*command, "volume", "list"]))["volumes"]
    for index, volume in enumerate(volumes):
        fraction = MIGRATION_START + MIGRATION_LENGTH * index / len(volumes)
        time.sleep(max(0, start_time + fraction * arguments.duration_s - time.time()))
        target = [volume["name"], "--replica", directory / f"run/migration{index}"]
        start_s = time.monotonic()
        sql_command = [*command, "sql", *target, "--reserve", MIGRATION_SQL]
        result = subprocess.run(sql_command, stdout=DEVNULL)
        record = {"exit_code": result.returncode, "duration_s": time.monotonic() - start_s}
        subprocess.run([*command, "replica", "delete", *target], stdout=DEVNULL)
        record["bytes"] = volume["page_count"] * volume["page_size"]
        with (directory / "migrations.jsonl").open("a") as output:
            print(json.dumps(record), file=output)


def run_workload(arguments: argparse.Namespace, flags: list[str]) -> None:
    directory, binary_directory = arguments.directory, arguments.binary_directory.resolve()
    directory.mkdir(parents=True)
    wrapper_path = directory.resolve() / "pinned-lazypage"
    wrapper_path.write_text(
        f'#!/bin/sh\nexec taskset -c {arguments.server_cores} "{binary_directory}/lazypage" "$@"\n'
    )
    wrapper_path.chmod(0o755)
    cache_bytes = round(CACHE_BYTES_AT_SCALE_1 * arguments.scale)
    command = ["taskset", "-c", arguments.device_cores, binary_directory / "lazypage-sim", "run"]
    command += ["benchmarks/workloads/ageing.toml", "--mode=checked", "--cold-caches", *flags]
    command += [f"--scale={arguments.scale}", f"--duration-s={arguments.duration_s}"]
    command += [f"--tuning={tier}_cache_bytes={cache_bytes}" for tier in ("memory", "disk")]
    command += ["--object-storage-delay-ms=30", "--lazypage-binary", wrapper_path]
    command += ["--work-dir", directory / "run", "--report", directory / "report.json"]
    command += ["--wake-times", directory / "wakes.csv"]
    stop = threading.Event()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as simulator:
        assert simulator.stderr is not None
        for line in simulator.stderr:
            print(line, end="", flush=True)
            # Garbage collection is the last phase before the load.
            if line.startswith("gc: "):
                sampler_arguments = (directory, arguments.server_cores, stop)
                threading.Thread(target=record_samples, args=sampler_arguments, daemon=True).start()
                threading.Timer(SAMPLE_INTERVAL_S, migrate_volumes, [arguments]).start()
            elif line.startswith("load and drain: "):
                stop.set()
    if simulator.returncode != 0:
        sys.exit(f"lazypage-sim exited with code {simulator.returncode}")
    shutil.rmtree(directory / "run")


def read_json_lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def summarize_interval(
    samples: list[Sample], wakes: list[dict[str, str]], commit_count: int, length_s: float
) -> dict[str, float]:
    row = {"Commits/s": commit_count / length_s}
    for event in ("first_ack", "complete"):
        latencies_ms = sorted(float(it["latency_ms"]) for it in wakes if it["event"] == event)
        for percent in (50, 99):
            rank = math.ceil(len(latencies_ms) * percent / 100)
            row[f"p{percent} to {event}, ms"] = latencies_ms[rank - 1]
    first, last = samples[0], samples[-1]
    sampled_commit_count = row["Commits/s"] * (last["time"] - first["time"])
    for title, name in RATE_ROWS.items():
        row[title] = (last.get(name, 0) - first.get(name, 0)) / sampled_commit_count
    for title, name in LEVEL_ROWS.items():
        row[title] = statistics.mean(sample[name] for sample in samples) / 1e6
    row["CPU probe, ms"] = statistics.mean(sample["probe_ms"] for sample in samples)
    return row


def print_summary(directory: Path) -> None:
    report = json.loads((directory / "report.json").read_text())
    samples = read_json_lines(directory / "samples.jsonl")
    wakes = list(csv.DictReader((directory / "wakes.csv").read_text().splitlines()))
    length_s, load_start_s = int(report["duration_s"] / INTERVAL_COUNT), report["load_start_unix_s"]
    columns = [
        summarize_interval(
            [it for it in samples if 0 <= it["time"] - load_start_s - start_s < length_s],
            [it for it in wakes if 0 <= float(it["start_s"]) - start_s < length_s],
            sum(report["commits_by_second"][start_s : start_s + length_s]),
            length_s,
        )
        for start_s in range(0, INTERVAL_COUNT * length_s, length_s)
    ]
    ratios = {title: columns[-1][title] / (columns[1][title] or math.nan) for title in columns[0]}
    print("| Interval |", *(f"{it + 1} |" for it in range(INTERVAL_COUNT)), "Last / second |")
    print("| --- " * (INTERVAL_COUNT + 2) + "|")
    for title, ratio in ratios.items():
        cells = (f"{it[title]:,.{2 if it[title] < 100 else 0}f} |" for it in columns)
        print(f"| {title} |", *cells, f"{ratio:.2f} |")
    migrations = read_json_lines(directory / "migrations.jsonl")
    failure_count = sum(it["exit_code"] != 0 for it in migrations)
    durations_s = [it["duration_s"] for it in migrations]
    print(
        f"\n{len(migrations)} migrations of {sum(it['bytes'] for it in migrations) / 1e9:.2f} GB:"
        f" {failure_count} failed; median {statistics.median(durations_s):.2f} s,"
        f" maximum {max(durations_s):.2f} s"
    )
    is_stable = all(ratios[title] <= MAX_GROWTH_RATIO for title in COMPARED_ROWS)
    sys.exit(failure_count > 0 or not is_stable)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("action", choices=("run", "summarize"))
    parser.add_argument("directory", type=Path)
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--server-cores", default="0-3")
    parser.add_argument("--device-cores", default="4-7")
    parser.add_argument("--scale", type=float, default=0.04)
    parser.add_argument("--duration-s", type=int, default=3600)
    arguments, flags = parser.parse_known_args()
    if arguments.action == "run":
        run_workload(arguments, flags)
    print_summary(arguments.directory)


if __name__ == "__main__":
    main()
