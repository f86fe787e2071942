#!/usr/bin/env python3
"""Sums the time that threads spend off a core, by thread name and by the code that blocked.

perf record -a -g -e context-switches -c 1 --switch-events -- sleep 2
perf script --show-switch-events -F comm,tid,time,ip,sym | sum_blocked_time.py
"""

import re
import sys
from collections import Counter, defaultdict

HEADER = re.compile(r"^\s*(\S.*?)\s+(-?\d+)\s+(\d+\.\d+):(.*)")
GENERIC_FRAME = re.compile(
    r"parking_lot|^std::|^<?core::|^<?alloc::|^<std::|lock_api|^<T as|rustix"
)
FRAME_COUNT = 3


def describe_stack(symbols: list[str]) -> str:
    frames = [it for it in symbols if "::" in it and not GENERIC_FRAME.search(it)]
    kernel_frames = [it for it in symbols if "::" not in it and "sched" not in it][:2]
    return " < ".join(kernel_frames + [it[-70:] for it in frames[:FRAME_COUNT]])


def main() -> None:
    stacks: dict[str, list[str]] = {}
    switch_outs: dict[str, tuple[float, bool]] = {}
    seconds: defaultdict[tuple[str, str], float] = defaultdict(float)
    counts: Counter[tuple[str, str]] = Counter()
    symbols: list[str] = []
    times = []
    for line in sys.stdin:
        if line.startswith("\t"):
            symbols.append(line.strip().partition(" ")[2])
        elif match := HEADER.match(line):
            name, thread_id, time_s, event = match[1], match[2], float(match[3]), match[4]
            times.append(time_s)
            if "PERF_RECORD_SWITCH" not in event:
                symbols = stacks[thread_id] = []
            elif " OUT" in event:
                switch_outs[thread_id] = (time_s, "preempt" in event)
            elif thread_id in switch_outs and re.match("tokio|lazypage", name):
                start_s, is_preempted = switch_outs.pop(thread_id)
                cause = "preempted" if is_preempted else describe_stack(stacks.get(thread_id, []))
                seconds[name, cause] += time_s - start_s
                counts[name, cause] += 1
    duration_s = max(times) - min(times)
    print("threads  per_s  name: cause")
    for key, total_s in sorted(seconds.items(), key=lambda it: -it[1])[:45]:
        print(f"{total_s / duration_s:6.2f} {counts[key] / duration_s:7.0f}  {key[0]}: {key[1]}")


if __name__ == "__main__":
    main()
