#!/usr/bin/env python3
"""Records and summarizes the nodes' metrics during a long run (journal/results/results-storage.md).

On each server:   soak.py record HOST:METRICS_PORT node1.jsonl [--pause-file FILE]
Afterwards:       soak.py summarize node1.jsonl node2.jsonl node3.jsonl

With --pause-file, which is $LAZYPAGE_TEST_HOOKS/pause-compaction, compaction is paused in every
second period of Unix time once the recording has seen --pause-after-s seconds of commits.
"""

import argparse
import collections
import json
import pathlib
import time
import urllib.request
from collections.abc import Mapping
from typing import Any

Sample = dict[str, Any]
Recording = list[Sample]

SAMPLE_INTERVAL_S = 10
PAUSE_PERIOD_S = 30
ROW_SAMPLE_COUNT = 18
BUCKET_PREFIX = 'commit_seconds_bucket{le="'


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns each metric summed over its labels, and each bucket of the commit latency."""
    values: dict[str, float] = collections.defaultdict(float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for line in opener.open(f"http://{address}/metrics", timeout=5).read().decode().splitlines():
        if line and not line.startswith("#"):
            key, value = line.removeprefix("lazypage_").rsplit(" ", 1)
            name = key if key.startswith(BUCKET_PREFIX) else key.split("{")[0]
            pair = [values[name], float(value)]
            values[name] = max(pair) if "max_" in name else sum(pair)
    return values


def record_samples(arguments: argparse.Namespace) -> None:
    """Appends one sample for each interval with commits. `phase` describes that interval."""
    start_time, commit_count, phase = None, None, "steady"
    while True:
        time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)
        try:
            values = fetch_metrics(arguments.address)
        except OSError as error:
            print(error, flush=True)
            continue
        now = round(time.time())
        if commit_count is not None and values["commit_seconds_count"] > commit_count:
            start_time = start_time or now
            with open(arguments.output, "a") as output:
                print(json.dumps({"time": now, "phase": phase, **values}), file=output)
        commit_count = values["commit_seconds_count"]
        if arguments.pause_file and start_time and now - start_time >= arguments.pause_after_s:
            phase = "paused" if now // PAUSE_PERIOD_S % 2 else "compacting"
            if phase == "paused":
                arguments.pause_file.touch()
            else:
                arguments.pause_file.unlink(missing_ok=True)


def sum_increases(
    nodes: list[Recording], indexes: range | None, phase: str | None
) -> dict[str, float]:
    """Returns the increase of every metric, over all nodes and the selected intervals."""
    increases: dict[str, float] = collections.defaultdict(float)
    for samples in nodes:
        for index in range(1, len(samples)):
            if (indexes is None or index in indexes) and phase in (None, samples[index]["phase"]):
                for name in samples[index].keys() - {"phase"}:
                    increases[name] += samples[index][name] - samples[index - 1].get(name, 0)
    return increases


def compute_quantile_ms(increases: Mapping[str, float], quantile: float) -> float:
    """Interpolates within the buckets of the commit latency."""
    buckets = sorted(
        (float(name.removeprefix(BUCKET_PREFIX)[:-2]), count)
        for name, count in increases.items()
        if name.startswith(BUCKET_PREFIX)
    )
    rank, (low, low_count) = quantile * buckets[-1][1], (0.0, 0.0)
    for high, count in buckets:
        if count >= rank:
            return 1000 * (low + (high - low) * (rank - low_count) / (count - low_count))
        low, low_count = high, count
    raise ValueError(f"quantile {quantile} is above 1")


def find_maximum(samples: Recording, name: str) -> float:
    return max(float(sample[name]) for sample in samples)


def print_levels(nodes: list[Recording]) -> None:
    print(
        "| Minute | Commits/s | Memory MB | Cache MB | Log MB | Leases | Layers per read "
        "| Most layers | Stored MB | Commit p99 ms |\n" + "| --- " * 10 + "|"
    )
    sample_count = min(sum(sample["phase"] == "steady" for sample in node) for node in nodes)
    for start in range(0, sample_count - 1, ROW_SAMPLE_COUNT):
        end = min(start + ROW_SAMPLE_COUNT, sample_count)
        increases = sum_increases(nodes, range(start, end), None)
        samples = [sample for node in nodes for sample in node[start:end]]
        cells = [
            end * SAMPLE_INTERVAL_S / 60,
            increases["commit_seconds_count"] * len(nodes) / increases["time"],
            find_maximum(samples, "process_resident_memory_bytes") / 1e6,
            find_maximum(samples, "memory_cache_bytes") / 1e6,
            find_maximum(samples, "shard_log_bytes") / 1e6,
            find_maximum(samples, "shard_lease_count"),
            increases["probed_layers_total"] / max(increases["page_lookups_total"], 1),
            find_maximum(samples, "shard_max_layers_per_volume"),
            find_maximum(samples, "shard_stored_bytes") / 1e6,
            compute_quantile_ms(increases, 0.99),
        ]
        print("|", " | ".join(f"{cell:,.{int(cell < 100)}f}" for cell in cells), "|")


def print_summary(arguments: argparse.Namespace) -> None:
    nodes = [list(map(json.loads, path.read_text().splitlines())) for path in arguments.recordings]
    print_levels(nodes)
    total = sum_increases(nodes, None, "steady")
    commit_count = total["shard_flushed_commit_count"]
    kinds = ["flushed_page", "flushed", "compacted", "checkpoint"]
    sizes = {kind: round(total[f"shard_{kind}_bytes"] / commit_count) for kind in kinds}
    amplification = sum(sizes[kind] for kind in kinds[1:]) / sizes["flushed_page"]
    print(f"\nBytes per commit: {sizes}; write amplification {amplification:.2f}")
    requests = {
        "PUT": total["object_put_requests_total"] + total["shard_checkpoint_count"],
        "GET": total["object_get_requests_total"],
        "DELETE": total["shard_deleted_object_count"],
        "LIST": total["shard_list_count"],
    }
    rates = {name: round(1000 * count / commit_count, 1) for name, count in requests.items()}
    print(f"Requests per 1,000 commits: {rates}")
    for phase in ["paused", "compacting"]:
        total = sum_increases(nodes, None, phase)
        if total:
            p50, p99 = (compute_quantile_ms(total, quantile) for quantile in [0.5, 0.99])
            print(
                f"{phase}: {total['commit_seconds_count']:.0f} commits, p50 {p50:.1f} ms, "
                f"p99 {p99:.1f} ms, {total['shard_compacted_bytes'] / 1e6:.0f} MB compacted"
            )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record")
    record.add_argument("address")
    record.add_argument("output")
    record.add_argument("--pause-file", type=pathlib.Path)
    record.add_argument("--pause-after-s", type=int, default=1800)
    record.set_defaults(run_command=record_samples)
    summarize = commands.add_parser("summarize")
    summarize.add_argument("recordings", nargs="+", type=pathlib.Path)
    summarize.set_defaults(run_command=print_summary)
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    arguments.run_command(arguments)
