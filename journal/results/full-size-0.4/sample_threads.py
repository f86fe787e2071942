#!/usr/bin/env python3
"""Usage: sample_threads.py OUTPUT METRICS_URL

Appends one JSON line a second: the run time and run-queue time of the `lazypage` threads by name,
the machine's disk and network counters, and every fifth second the node's metrics.
"""

import contextlib
import json
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

METRICS_INTERVAL_S = 5


def read_thread_times() -> dict[tuple[str, str], tuple[int, int]]:
    """Returns the nanoseconds on a core and in a run queue, by thread id and thread name."""
    times = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "exe").readlink().name != "lazypage":
                continue
            is_server = b"serve" in (process / "cmdline").read_bytes().split(b"\0")
            for thread in (process / "task").iterdir():
                with contextlib.suppress(OSError):
                    name = (thread / "comm").read_text().strip() if is_server else "sql-worker"
                    run_ns, wait_ns, _ = map(int, (thread / "schedstat").read_text().split())
                    times[thread.name, name] = (run_ns, wait_ns)
    return times


def main() -> None:
    previous_times = read_thread_times()
    with open(sys.argv[1], "a", buffering=1) as output:
        while True:
            time.sleep(1 - time.time() % 1)
            times = read_thread_times()
            run_ns: Counter[str] = Counter()
            wait_ns: Counter[str] = Counter()
            for key, (total_run_ns, total_wait_ns) in times.items():
                previous_run_ns, previous_wait_ns = previous_times.get(key, (0, 0))
                run_ns[key[1]] += total_run_ns - previous_run_ns
                wait_ns[key[1]] += total_wait_ns - previous_wait_ns
            previous_times = times
            sample = {
                "unix_s": time.time(),
                "run_ns": run_ns,
                "wait_ns": wait_ns,
                "thread_counts": Counter(name for _, name in times),
                "disks": [
                    line.split()[2:]
                    for line in Path("/proc/diskstats").read_text().splitlines()
                    if " vd" in line
                ],
                "network": [
                    line.split()
                    for line in Path("/proc/net/dev").read_text().splitlines()
                    if ":" in line
                ],
                "udp": [
                    line.split()[1:]
                    for line in Path("/proc/net/snmp").read_text().splitlines()
                    if line[:4] == "Udp:"
                ],
            }
            if int(time.time()) % METRICS_INTERVAL_S == 0:
                with (
                    contextlib.suppress(OSError),
                    urllib.request.urlopen(sys.argv[2], timeout=1) as reply,
                ):
                    lines = reply.read().decode().splitlines()
                    sample["metrics"] = [
                        it for it in lines if it[:1] == "l" and "_bucket" not in it
                    ]
            print(json.dumps(sample), file=output)


if __name__ == "__main__":
    main()
