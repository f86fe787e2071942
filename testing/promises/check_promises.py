#!/usr/bin/env python3
"""Black-box check of lazypage's guarantees at the SQL level, under fault injection.

Usage: check_promises.py BINARY_DIRECTORY DURATION_SECONDS SEED [options]

BINARY_DIRECTORY contains `lazypage`, `liblazypage_sqlite.so` and `liblazypage_nodejs.so`. The
interpreter must have the `lazypage` wheel installed, and `node` must be on PATH. Linux only.
All servers listen on loopback.

Each device is a process with an on-disk replica, and appends every call and result to a JSON Lines
history. Each write inserts its unique operation id into the table `journal`, so the final journal
is the commit order, and its `sequence` must equal the LSN. The checker replays the journal in plain
SQLite, and compares every read, precondition and returned row with that model at the same LSN.
Half of the devices use a relay with a round trip of 60 ms or more, packet loss and duplicates. An
operator revokes devices and leases, names snapshots, and restores, deletes and undeletes a volume.
Another forks volumes, and kills and restores the backup. A consumer copies the change feed's rows.
A self-test injects one violation of each kind into a fixed history, and requires that each is
detected. The run must also have reached each check in REQUIRED_COUNTS.

Promises, and the kinds of violation that show them broken:

B1, P1.1-P1.3, O4, O10, O28, S9, S11   LostCommit, JournalMismatch, WrongExport
B2, P2.1, W1                           WrongBase
P2.2, P2.4, P7.3, C7, C20              RefusedButApplied, EarlyOutcomeExpiry
P2.3, P7.5, C9                         DuplicateCommit, WrongRepeatedResult
P2.5, A9, O23                          WrongListing, RevokedDeviceServed, DeletedVolumeServed
B3, P3.1, P3.3, C31, O25               WrongRead, WrongTotal, WrongList, WrongExport
P3.2 (no page is omitted)              WrongSummary
B4, P4.1, P4.2                         SnapshotRegression, StaleSync, SubscriptionStalled
B5, P5.1, C6                           UnexpectedError, UnfoundedRefusal, NotResidentOnline
P5.2, O2, O9                           StuckCluster, StuckOutbox, DrainFailed, RecoverFailed
P6.1, O26                              LeasedSnapshotExpired, NamedSnapshotExpired,
                                       ExpiredSnapshotReturned
P7.1, P7.2, P7.6, C8                   DroppedWrite, DiscardedButApplied, RefusedForToken
P7.4, C12                              DeviceOrder, RealTimeOrder, BackgroundOrder
P8.1, W3, W5, C18                      SilentOverwrite, GuardIgnored
P8.3, W19-W22                          UnseenOverwrite, WrongConflict, WrongResolution
P9.1, W14, W17                         WrongWriteResult, WrongRowid, WrongParent
P9.2, L1                               OwnWriteOmitted, OwnWriteShownTwice, WrongView,
                                       OwnCommitInvisible, UnchangedWriteInvisible
L2                                     PinNotResident
P10                                    WrongFork, WrongTimeLookup, FeedGap, FeedDuplicate,
                                       WrongFeedCommit, WrongFeedState, StuckConsumer
After the loss of a region             WrongBackup, StaleBackup
P11                                    WrongRead, WatchRegression, UnchangedRowsReported,
                                       MissedChange, StuckWatcher

The exit code is 0 only if there is no violation and every injected violation is detected. The last
line of output is a summary. The seed fixes the random choices, but not the scheduling.
"""

import argparse
import asyncio
import itertools
import json
import shutil
import signal
import statistics
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from checker import (
    check_history,
    load_history,
)
from common import (
    NODES,
    Event,
)
from device_process import run_device
from experiment import (
    COMBINED_FAULTS,
    OPTIONAL_FAULTS,
    REBOOT_PROBABILITIES,
    SINGLE_FAULTS,
    Experiment,
)
from mutations import run_self_test
from network import ProxyServer, SlowRelay
from workload import DeviceConfig

# A history in which one of these counts is 0 does not exercise the checker.
REQUIRED_COUNTS = (
    "abandoned_write_uploaded",
    "acknowledgements checked",
    "applied in mode http",
    "applied of workload nodejs_transaction",
    "backup_exports compared with the model",
    "bank totals checked",
    "feed_states compared with the model",
    "finals compared with the model",
    "fork_exports compared with the model",
    "last changes of watches checked",
    "overwrites checked",
    "preconditions checked",
    "queued writes checked",
    "reads compared with the model",
    "reads of own writes checked",
    "syncs checked",
    "time lookups checked",
    "watch reports compared with the model",
)
# These occur about 20 times a minute, so only a run of LONG_RUN_SECONDS requires them.
RARE_COUNTS = ("conflict listings checked", "returned rowids checked")
LONG_RUN_SECONDS = 120

PORT_COUNT = 55
# `cluster up` and the Rust tests reserve random blocks of these (crates/cluster/src/ports.rs).
AUTOMATIC_PORTS = range(10_240, 16_384)


def parse_base_port(text: str) -> int:
    """Refuses ports that another cluster could take while one of these servers is stopped."""
    if AUTOMATIC_PORTS.start - PORT_COUNT < (port := int(text)) < AUTOMATIC_PORTS.stop:
        raise argparse.ArgumentTypeError(
            f"the {PORT_COUNT} ports from {port} overlap {AUTOMATIC_PORTS}, used by `cluster up`"
        )
    return port


def print_fault_statistics(events: list[Event]) -> None:
    """Prints the longest interval between a probe's commits around each fault, on any shard."""
    commit_times: dict[str, list[float]] = defaultdict(list)
    last_calls: dict[str, str] = {}
    device_faults: Counter[str] = Counter()
    for event in events:
        if event["type"] == "write" and "lsn" in event and event["volume"].startswith("probe"):
            commit_times[event["volume"]].append(event["time"])
        if event["type"] in ("write", "write_invoke", "sync", "sync_invoke"):
            last_calls[event["process"]] = event["type"]
    samples: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for event in events:
        if event["type"] == "device_fault":
            device_faults[event["fault"]] += 1
            last_call = last_calls.get(event["process"], "")
            if event["fault"] != "clone" and last_call.endswith("_invoke"):
                device_faults[f"killed during {last_call.removesuffix('_invoke')}"] += 1
        elif event["type"] == "fault":
            intervals = [
                min(end, event["time"]) - start
                for times in commit_times.values()
                for start, end in itertools.pairwise([*times, max(times[-1], event["time"])])
                if end > event["start"] and start < event["time"]
            ]
            samples[event["fault"]].append((max(intervals), event["time"] - event["heal"]))
    print(f"device faults: {dict(device_faults)}")
    print(f"{'fault':24} count  median_stall_s  max_stall_s  max_recovery_after_heal_s")
    for fault, values in sorted(samples.items()):
        stalls, recoveries = zip(*values, strict=True)
        columns = f"{statistics.median(stalls):15.2f} {max(stalls):12.2f} {max(recoveries):12.2f}"
        print(f"{fault:24} {len(values):5} {columns}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("binary_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("duration", type=float, help="seconds of fault injection")
    parser.add_argument("seed", type=int)
    parser.add_argument(
        "--output-directory",
        type=lambda text: Path(text).resolve(),
        help="must not exist; by default a temporary directory that is deleted after a pass",
    )
    parser.add_argument("--check-only", action="store_true", help="check --output-directory again")
    parser.add_argument("--node-count", type=int, choices=(3, 4, 5, 6), default=3)
    parser.add_argument("--zones", action="store_true", help="put machine N in zone N %% 3")
    parser.add_argument(
        "--ignore",
        nargs="+",
        default=[],
        metavar="KIND",
        help="violation kinds that are printed, but do not fail the run",
    )
    parser.add_argument(
        "--base-port",
        type=parse_base_port,
        default=8200,
        help=f"the first of {PORT_COUNT} ports",
    )
    faults = [*SINGLE_FAULTS, *COMBINED_FAULTS, *OPTIONAL_FAULTS, "none"]
    parser.add_argument(
        "--faults",
        nargs="+",
        metavar="FAULT",
        choices=[
            f"{fault}:{suffix}".removesuffix(":")
            for fault in faults
            for suffix in REBOOT_PROBABILITIES
        ],
        help=f"any of {', '.join(faults)}.\nA stopped node is rebooted half of the time, "
        "always with the suffix :reboot, and never with :restart",
    )
    parser.add_argument(
        "--complete-faults",
        action="store_true",
        help="run each fault once, also after the duration",
    )
    parser.add_argument("--store-dead-seconds", type=int, default=45, help="their dead_timeout")
    parser.add_argument("--fault-seconds", type=float, default=4, help="the length of an outage")
    parser.add_argument("--gc-seconds", type=float, default=0.4, help="the delay between two `gc`")
    parser.add_argument("--lease-seconds", type=int, help="a short lease, so that snapshots expire")
    parser.add_argument(
        "--outcome-seconds", type=int, help="a short outcome_retention, at least --lease-seconds"
    )
    parser.add_argument(
        "--simulator-mode",
        choices=("checked", "script"),
        help="also run lazypage-sim in this write mode, with its history check",
    )
    parser.add_argument("--tuning", nargs="+", default=[], metavar="KEY=TOML_VALUE")
    parser.add_argument(
        "--weed", type=lambda text: Path(text).resolve(), help="use S3 on this SeaweedFS executable"
    )
    return parser.parse_args()


def run_main() -> int:
    options = parse_options()
    NODES[:] = [f"node{index + 1}" for index in range(options.node_count)]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    is_temporary = options.output_directory is None
    if is_temporary:
        options.output_directory = Path(tempfile.mkdtemp(prefix="check-promises-"))
    if not options.check_only:
        experiment = Experiment(options)
        experiment.run_background_task(experiment.run_experiment)
    events = load_history(options.output_directory)
    violations, counts = check_history(events)
    for name, count in sorted(counts.items()):
        print(f"{count:8} {name}")
    print_fault_statistics(events)
    kind_counts: Counter[str] = Counter()
    for violation in violations:
        kind_counts[violation.kind] += 1
        if kind_counts[violation.kind] <= 3:
            print(f"VIOLATION {violation.kind}: {violation.message}")
    detections = run_self_test()
    undetected_kinds = [kind for kind, is_detected in detections if not is_detected]
    required_counts = REQUIRED_COUNTS + RARE_COUNTS * (options.duration >= LONG_RUN_SECONDS)
    for suffix, name in (":reboot", "node reboots"), (":restart", "node process restarts"):
        required_counts += (name,) * any(fault.endswith(suffix) for fault in options.faults or [])
    zero_counts = [name for name in required_counts if not counts[name]]
    has_passed = set(kind_counts) <= set(options.ignore) and not undetected_kinds + zero_counts
    if zero_counts:
        print(f"the history has a count of 0 for {zero_counts}")
    if undetected_kinds:
        print(f"self-test failed for {undetected_kinds}")
    if has_passed and is_temporary:
        shutil.rmtree(options.output_directory)
    else:
        print(f"history and logs: {options.output_directory}")
    event_counts = Counter(event["type"] for event in events)
    commit_count = sum(event["lsn"] - 1 for event in events if "journal" in event)
    print(
        f"{'PASS' if has_passed else 'FAIL'}: seed {options.seed}, "
        f"{counts['write_invoke']} writes, {commit_count} commits, "
        f"{counts['simulator commits']} simulator commits, {event_counts['read']} reads, "
        f"{event_counts['sync']} syncs, {event_counts['fault']} server faults, "
        f"{event_counts['device_fault']} device faults, "
        f"{sum(it for _, it in detections)}/{len(detections)} injected violations detected, "
        f"{len(violations)} violations {dict(kind_counts) or ''}".rstrip()
    )
    return 0 if has_passed else 1


if __name__ == "__main__":
    if sys.argv[1:2] == ["--device"]:
        run_device(DeviceConfig(**json.loads(sys.argv[2])))
    elif sys.argv[1:2] == ["--proxy"]:
        asyncio.run(ProxyServer(json.loads(sys.argv[2])).run_proxy())
    elif sys.argv[1:2] == ["--relay"]:
        asyncio.run(SlowRelay(json.loads(sys.argv[2])).run_relay())
    else:
        sys.exit(run_main())
