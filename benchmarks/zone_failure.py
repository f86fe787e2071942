#!/usr/bin/env python3
"""Runs national.toml on six 2-core machines in three zones, of which one fails and returns.

Run it from the project's root after `cargo build --release`, on a machine with 32 cores.
Further arguments go to `lazypage-sim run`. For the time before, during and after the outage, it
prints the median and the highest of each second's p99 from wake to first acknowledgement.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

NODE_COUNT, CORES_PER_NODE = 6, 2
FAULT_TIME_S, OUTAGE_S, DURATION_S = 10, 36, 66


def print_summary(report: dict[str, Any]) -> None:
    p99s_ms = [value or math.inf for value in report["p99_wake_to_first_ack_ms_by_second"]]
    # A wake that began in the second before the fault is affected by it.
    bounds = (0, FAULT_TIME_S - 1, FAULT_TIME_S + OUTAGE_S, DURATION_S)
    for phase, start, end in zip(("before", "during", "after"), bounds, bounds[1:], strict=False):
        values = p99s_ms[start:end]
        print(f"{phase}: median {statistics.median(values):.0f} ms, highest {max(values):.0f} ms")
    print("p99 by second, s:", *(f"{value / 1000:.1f}" for value in p99s_ms))
    print("commits in each third second:", *report["commits_by_second"][::3])
    print("longest commit gap, ms:", *(fault["max_commit_gap_ms"] for fault in report["faults"]))
    print("CPU s:", *(f"{server['cpu_s']:.0f}" for server in report["servers"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("fault", choices=("kill", "pause", "none"))
    parser.add_argument("--scale", type=float, default=0.07)
    arguments, flags = parser.parse_known_args()
    if arguments.fault != "none":
        flags += [f"--{arguments.fault}-zone-at-s={FAULT_TIME_S}", f"--zone-outage-s={OUTAGE_S}"]
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory) / "report.json"
        command = [sys.executable, "benchmarks/measure.py", "workloads/national.toml", *flags]
        command += [f"--nodes={NODE_COUNT}", f"--cores-per-node={CORES_PER_NODE}", "--zones=3"]
        # All devices wake within the shorter run.
        command += [f"--scale={arguments.scale}", "--load-multiplier=3"]
        command += [f"--duration-s={DURATION_S}", f"--report={report_path}"]
        exit_code = subprocess.run(command, check=False).returncode
        if report_path.exists():
            print_summary(json.loads(report_path.read_text()))
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
