#!/usr/bin/env python3
"""Prints the lag of one consumer of all volumes, and the servers' CPU time with and without it.

Usage: feed.py [--binaries DIR] [--scale S]

It alternates windows with and without the consumer during one run of workloads/feed.toml, on Linux.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import IO, Any

WORKLOAD = Path(__file__).parent / "workloads/feed.toml"
WINDOW_S = 12
WINDOW_PAIR_COUNT = 3


def read_cpu_seconds(pid: int) -> float:
    """Returns the CPU time of `pid` and its descendants."""
    seconds = 0.0
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        seconds = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            seconds += sum(read_cpu_seconds(int(child)) for child in path.read_text().split())
    return seconds


class Cluster:
    """A local cluster with the default settings."""

    def __init__(self, binaries: Path, directory: Path) -> None:
        self.directory = directory
        self.config = directory / "client.toml"
        self.executable = binaries / "lazypage"
        self.run_command("cluster", "up", "--detach", "--data-dir", str(directory))
        status = self.run_command("cluster", "status", "--data-dir", str(directory))
        self.pids = [process["pid"] for process in status["processes"]]

    def build_command(self, *arguments: str) -> list[str]:
        return [str(self.executable), "--config", str(self.config), "--json", *arguments]

    def run_command(self, *arguments: str) -> Any:
        return json.loads(subprocess.check_output(self.build_command(*arguments)))

    def read_totals(self) -> tuple[float, int]:
        """Returns the servers' CPU time, and the commits after the imports."""
        volumes = self.run_command("volume", "list")["volumes"]
        return sum(map(read_cpu_seconds, self.pids)), sum(volume["lsn"] - 1 for volume in volumes)

    def measure_window(self) -> str:
        start_cpu_s, start_count = self.read_totals()
        start_time = time.monotonic()
        time.sleep(WINDOW_S)
        cpu_s, commit_count = self.read_totals()
        commit_count -= start_count
        rate = commit_count / (time.monotonic() - start_time)
        return f"{rate:.0f} commits/s, {(cpu_s - start_cpu_s) / commit_count * 1e3:.3f} ms each"


def record_lags(lines: IO[bytes], lags_ms: list[float]) -> None:
    last_lsns: dict[str, int] = {}
    for line in lines:
        if not line.endswith(b"\n"):
            return
        commit = json.loads(line)
        assert commit["changes"], commit
        assert last_lsns.get(commit["volume"], commit["lsn"] - 1) == commit["lsn"] - 1, commit
        last_lsns[commit["volume"]] = commit["lsn"]
        lags_ms.append(time.time() * 1e3 - commit["time_ms"])


def measure_consumer(cluster: Cluster) -> str:
    lags_ms: list[float] = []
    cluster.run_command("feed", "create", "benchmark")
    command = cluster.build_command("feed", "consume", "benchmark", "--follow", "--", "cat")
    with subprocess.Popen(command, stdout=subprocess.PIPE) as consumer:
        reader = threading.Thread(target=record_lags, args=(consumer.stdout, lags_ms))
        reader.start()
        result = cluster.measure_window()
        assert reader.is_alive(), "the consumer has failed"
        consumer.terminate()
        reader.join()
    cluster.run_command("feed", "delete", "benchmark")
    median_ms, p99_ms = statistics.median(lags_ms), statistics.quantiles(lags_ms, n=100)[98]
    return f"{result}; {len(lags_ms)} read, lag p50 {median_ms:.0f} ms, p99 {p99_ms:.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, default=Path("target/release"))
    parser.add_argument("--scale", default="1")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.binaries, Path(directory, "cluster"))
        command = [arguments.binaries / "lazypage-sim", "run", WORKLOAD, "--mode", "checked"]
        command += ["--scale", arguments.scale, "--config", cluster.config]
        command += ["--work-dir", f"{directory}/work", "--report", f"{directory}/report.json"]
        load = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            while cluster.read_totals()[1] < 1000 * float(arguments.scale):
                assert load.poll() is None, "the load has ended"
                time.sleep(2)
            time.sleep(WINDOW_S)
            for _ in range(WINDOW_PAIR_COUNT):
                print("without:", cluster.measure_window(), flush=True)
                print("with:   ", measure_consumer(cluster), flush=True)
        finally:
            load.kill()
            load.wait()
            cluster.run_command("cluster", "down", "--data-dir", str(cluster.directory))


if __name__ == "__main__":
    main()
