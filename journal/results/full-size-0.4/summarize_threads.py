#!/usr/bin/env python3
"""Usage: summarize_threads.py REPORT START_S END_S SAMPLES...

Prints each server's cores by thread name, and its counters per second, from sample_threads.py.
"""

import json
import re
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any


def parse_metrics(sample: Any) -> defaultdict[str, float]:
    metrics: defaultdict[str, float] = defaultdict(float)
    for line in sample["metrics"]:
        name, value = line.removeprefix("lazypage_").rsplit(" ", 1)
        metrics[re.sub(r"\{.*", "", name) if "shard" in name else name] += float(value)
    return metrics


def summarize_server(samples: list[Any]) -> dict[str, float]:
    figures: defaultdict[str, float] = defaultdict(float)
    for sample in samples:
        for field, prefix in (("run_ns", "running"), ("wait_ns", "runnable")):
            for name, nanoseconds in sample[field].items():
                figures[f"{prefix} {name}"] += nanoseconds / 1e9 / len(samples)
    first, last = samples[0], samples[-1]
    duration_s = last["unix_s"] - first["unix_s"]
    figures["threads, maximum"] = max(sum(it["thread_counts"].values()) for it in samples)
    for name, index, scale in (
        ("read MB/s", 3, 1953),
        ("written MB/s", 7, 1953),
        ("busy", 10, 1000),
    ):
        figures[f"disk {name}"] = (
            (int(last["disks"][0][index]) - int(first["disks"][0][index])) / scale / duration_s
        )
    figures["UDP drops/s"] = (int(last["udp"][1][4]) - int(first["udp"][1][4])) / duration_s
    metrics = [parse_metrics(it) for it in samples if "metrics" in it]
    times = [it["unix_s"] for it in samples if "metrics" in it]
    for name, value in metrics[-1].items():
        if re.search("_(total|sum|count)", name):
            figures[f"{name} /s"] = (value - metrics[0][name]) / (times[-1] - times[0])
        else:
            figures[f"{name}, mean"] = sum(it[name] for it in metrics) / len(metrics)
    return dict(figures)


def main() -> None:
    start_unix_s = json.loads(Path(sys.argv[1]).read_text())["load_start_unix_s"]
    start_s, end_s = (start_unix_s + float(it) for it in sys.argv[2:4])
    servers = [
        summarize_server(
            [
                it
                for it in map(json.loads, Path(path).read_text().splitlines())
                if start_s < it["unix_s"] <= end_s
            ]
        )
        for path in sys.argv[4:]
    ]
    for name in sorted(
        {name for server in servers for name, value in server.items() if value >= 0.01}
    ):
        values = [server.get(name, 0) for server in servers]
        print(
            f"{name[:64]:64}",
            *(f"{it:9.3g}" if it > 1e6 else f"{it:9.2f}" for it in [*values, sum(values)]),
        )


if __name__ == "__main__":
    main()
