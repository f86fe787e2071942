"""Compares a history with plain SQLite."""

import bisect
import contextlib
import itertools
import json
import re
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from common import (
    ACCOUNT_COUNT,
    EXPECTED_ERRORS,
    HEAD_QUERY,
    INITIAL_BALANCE,
    JOB_COLUMNS,
    JOB_COUNT,
    JOB_QUERY,
    LIST_QUERY_PREFIX,
    RECOVERY_TIMEOUT_SECONDS,
    TOKEN_SECONDS,
    TOTAL_QUERY,
    TRANSIENT_ERRORS,
    Event,
    Row,
    build_parameters,
    create_database,
    encode_rows,
    encode_tables,
)
from history_checker import find_feed_violations, find_time_violations
from retry_checker import (
    SUPERSEDED_RESOLUTION_PATTERN,
    SUPERSEDED_RETRY_PATTERN,
    find_retry_violations,
)
from watch_checker import find_watch_violations

# By event type, the violation if its tables or rows differ from the model.
CONTENT_VIOLATIONS = {
    "export": "WrongExport",
    "final": "WrongExport",
    "fork_export": "WrongFork",
    "backup_export": "WrongBackup",
    "feed_state": "WrongFeedState",
}


@dataclass(frozen=True)
class Violation:
    kind: str
    message: str


def load_history(directory: Path) -> list[Event]:
    events: list[Event] = []
    for path in (directory / "history").glob("*.jsonl"):
        # SIGKILL can truncate the last line.
        events += map(json.loads, path.read_text().split("\n")[:-1])
    return sorted(events, key=lambda event: event["time"])


def describe_event(event: Event) -> str:
    omitted_keys = ("statements", "log", "journal", "lists", "tables", "parents", "last_elements")
    return json.dumps({key: value for key, value in event.items() if key not in omitted_keys})[:700]


def is_undecided(write: Event) -> bool:
    """Returns whether the result of `write` states that it is in the outbox."""
    undecided_errors = {*TRANSIENT_ERRORS, "PermissionDenied", "TokenExpired", "VolumeNotFound"}
    is_transient = write.get("error") in undecided_errors
    return write.get("status") == "queued" or (is_transient and "error_transaction_id" in write)


def build_lsn_bound(events: Iterable[Event]) -> Callable[[float], int]:
    """Returns a function from a time to the highest LSN that `events` had reported before it."""
    reports = sorted((event["time"], event["lsn"]) for event in events if "lsn" in event)
    times = [report_time for report_time, _ in reports]
    bounds = [0, *itertools.accumulate((lsn for _, lsn in reports), max)]
    return lambda start_time: bounds[bisect.bisect_left(times, start_time)]


class VolumeChecker:
    """Checks the events of one volume."""

    def __init__(self, events: list[Event], lease_seconds: int | None) -> None:
        self.events = events
        self.lease_seconds = lease_seconds
        self.violations: list[Violation] = []
        self.counts: Counter[str] = Counter()
        self.events_by_type: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events_by_type[event["type"]].append(event)
        self.invocations: dict[str, Event] = {}
        self.invocation_counts: Counter[str] = Counter()
        for event in self.events_by_type["write_invoke"]:
            self.invocations.setdefault(event["operation_id"], event)
            self.invocation_counts[event["operation_id"]] += 1
        self.results: dict[str, list[Event]] = defaultdict(list)
        for event in self.events_by_type["write"]:
            self.results[event["operation"]].append(event)
        self.resubmitted_ids: set[str] = set()
        self.forced_ids: set[str] = set()
        for event in self.events_by_type["resubmit"]:
            self.resubmitted_ids.update([event["operation"], *event["blocked"]])
            if event["action"] == "force":
                self.forced_ids.add(event["operation"])
        self.commit_lsns: dict[str, int] = {}
        self.cancelled_ids = {event["operation"] for event in self.events_by_type["cancel_invoke"]}
        self.restored_lsns = {
            event["lsn"]: event["to_lsn"]
            for event in self.events_by_type["restore"]
            if "lsn" in event
        }
        # The operation id of each LSN. That of a restore is None.
        self.timeline: list[tuple[int, str | None]] = []
        self.resolutions: dict[str, list[Event]] = defaultdict(list)
        for event in self.events_by_type["resubmit"]:
            for operation_id in [event["operation"], *event["blocked"]] * ("cells" in event):
                self.resolutions[operation_id].append(event)
        # For each cell of `job`, the LSNs that may have changed it, with its possible values.
        self.job_values: dict[tuple[int, str], list[tuple[int, set[str]]]] = {
            cell: [(0, {"initial"})] for cell in itertools.product(range(JOB_COUNT), JOB_COLUMNS)
        }
        self.device_names = {
            event["process"]: event["device"] for event in events if "device" in event
        }
        self.appends: dict[tuple[str, int], list[Event]] = defaultdict(list)
        for event in self.invocations.values():
            self.appends[event["replica"], event["list_key"]].append(event)

    def add_violation(self, kind: str, message: str, event: Event | None = None) -> None:
        details = f": {describe_event(event)}" if event else ""
        self.violations.append(Violation(kind, message + details))

    def check_volume(self) -> None:
        self.check_snapshots()
        self.check_own_writes()
        self.check_access()
        self.check_listings()
        for violation in itertools.chain(
            find_watch_violations(self.events_by_type["read"]),
            find_retry_violations(self.events_by_type),
        ):
            self.add_violation(*violation)
        final = next((event for event in self.events_by_type["final"] if "log" in event), None)
        if final is None:
            self.add_violation(
                "NoFinalState", f"volume {self.events[0]['volume']} was not exported"
            )
            return
        if not self.build_timeline(final):
            return
        self.check_final_state(final)
        self.check_outcomes(final)
        self.check_order()
        self.check_model(final)
        self.check_history_features(final)

    def check_history_features(self, final: Event) -> None:
        """Checks P10 and the backup, except for the rows."""
        events = self.events_by_type
        times = {lsn: self.invocations[id_]["time"] for id_, lsn in self.commit_lsns.items()}
        self.counts["feed deliveries checked"] += len(events["feed_commit"])
        self.counts["time lookups checked"] += len(events["time_lookup"])
        for violation in itertools.chain(
            find_feed_violations(events["feed_commit"], events["feed_acknowledgement"], final),
            find_time_violations(events["time_lookup"], times),
        ):
            self.add_violation(*violation)
        for event in events["fork_export"]:
            if "error" in event and event["error"] not in TRANSIENT_ERRORS:
                self.add_violation("WrongFork", "the fork is unreadable", event)
        get_bound = build_lsn_bound(self.events)
        for event in events["backup_export"]:
            if event["lsn"] < (bound := get_bound(event["start"])):
                self.add_violation("StaleBackup", f"expected LSN >= {bound}", event)

    def check_snapshots(self) -> None:
        """Checks P4 and P6."""
        get_global_bound = build_lsn_bound(self.events)
        observations: dict[str, list[Event]] = defaultdict(list)
        for event in self.events:
            if event["type"] in ("sync", "final", "info", "snapshot") and "lsn" in event:
                self.counts["syncs checked"] += 1
                if event["lsn"] < (bound := get_global_bound(event["start"])):
                    self.add_violation("StaleSync", f"expected LSN >= {bound}", event)
            if event["type"] in ("sync", "read"):
                observations[event["replica"]].append(event)
        for events in observations.values():
            get_bound = build_lsn_bound(events)
            syncs = [event for event in events if event["type"] == "sync" and "lsn" in event]
            sync_times = [event["time"] for event in syncs]
            for event in events:
                bound = max(get_bound(event["start"]), event.get("minimum_lsn", 0))
                if "lsn" in event and event["lsn"] < bound:
                    self.add_violation("SnapshotRegression", f"expected LSN >= {bound}", event)
                sync_count = bisect.bisect_left(sync_times, event["start"])
                if (
                    sync_count
                    and event.get("error") == "SnapshotExpired"
                    and self.has_lease(event, syncs[sync_count - 1]["start"])
                ):
                    self.add_violation("LeasedSnapshotExpired", "the replica had synced", event)
                self.counts["pinned reads checked"] += "is_pinned" in event
                if event.get("is_pinned") and "error" in event:
                    self.add_violation("PinNotResident", "the replica had synced", event)
                if event.get("is_online") and event.get("error") == "NotResident":
                    self.add_violation("NotResidentOnline", "the replica was online", event)
            self.check_subscription(events, get_global_bound)

    def has_lease(self, event: Event, sync_start: float) -> bool:
        """Returns whether the lease of a sync that began at `sync_start` lasts until `event`."""
        if self.lease_seconds and event["time"] > sync_start + self.lease_seconds:
            return False
        return not any(
            revocation["target"] == event["device"]
            and revocation["start"] < event["time"]
            and revocation["time"] > sync_start
            for event_type in ("revocation", "lease_revocation")
            for revocation in self.events_by_type[event_type]
        )

    def check_subscription(self, events: list[Event], get_bound: Callable[[float], int]) -> None:
        """Checks that no 15 consecutive waits miss a commit while other commits are reported."""
        missed_count = 0
        for event in events:
            if event.get("call") == "subscription":
                self.counts["subscription waits checked"] += 1
                has_commits = get_bound(event["time"]) > get_bound(event["start"])
                missed_count = (
                    0 if "lsn" in event or "error" in event else missed_count + has_commits
                )
                if missed_count == 15:
                    self.add_violation("SubscriptionStalled", "15 waits missed commits", event)

    def check_access(self) -> None:
        """Checks that calls are refused during revocations and deletions, and only then."""
        for event_type, error, tolerance_seconds, kind in (
            ("revocation", "PermissionDenied", RECOVERY_TIMEOUT_SECONDS, "RevokedDeviceServed"),
            ("deletion", "VolumeNotFound", 0, "DeletedVolumeServed"),
        ):
            self.counts[f"{event_type}s checked"] += len(self.events_by_type[event_type])
            for event in self.events:
                is_served = event["type"] in ("sync", "write") and "lsn" in event
                if "start" not in event or not (is_served or event.get("error") == error):
                    continue
                intervals = [
                    interval
                    for interval in self.events_by_type[event_type]
                    if interval.get("target") in (None, event.get("device"))
                ]
                if is_served and self.invocation_counts[event.get("operation", "")] <= 1:
                    for interval in intervals:
                        if (
                            interval["effect_start"]
                            < event["start"]
                            < event["time"]
                            < interval["effect_end"]
                        ):
                            self.add_violation(kind, f"during a {event_type}", event)
                elif not is_served and not any(
                    # A call can receive the failure of a request that preceded it.
                    interval["start"] < event["time"]
                    and event["start"] < interval["time"] + tolerance_seconds + 5
                    for interval in intervals
                ):
                    self.add_violation("UnfoundedRefusal", f"outside every {event_type}", event)

    def check_listings(self) -> None:
        for event in self.events_by_type["snapshot_list"]:
            if "error" not in event:
                self.counts["snapshot listings checked"] += 1
                names = {snapshot["name"] for snapshot in event["output"]["snapshots"]}
                if names & set(event["absent_names"]) or set(event["present_names"]) - names:
                    self.add_violation("WrongListing", "snapshot list", event)
        for event in self.events_by_type["revoked_list"]:
            if "error" not in event:
                self.counts["revocation listings checked"] += 1
                if [entry["device"] for entry in event["output"]["devices"]] != event["names"]:
                    self.add_violation("WrongListing", "device list-revoked", event)
        for event in self.events_by_type["changes"]:
            if "error" not in event:
                self.counts["change summaries checked"] += 1
                if omitted_pages := set(event["differing_pages"]) - set(event["output"]["pages"]):
                    self.add_violation("WrongSummary", f"it omits pages {omitted_pages}", event)
        expiry_times: dict[int, float] = {}
        for event in self.events_by_type["export"]:
            if event.get("error") == "SnapshotExpired":
                expiry_times.setdefault(event["snapshot"], event["time"])
                if event.get("is_named"):
                    self.add_violation("NamedSnapshotExpired", "it has a name", event)
            elif "tables" in event and expiry_times.get(event["snapshot"], 1e18) < event["start"]:
                self.add_violation("ExpiredSnapshotReturned", "it had expired", event)

    def check_own_writes(self) -> None:
        """Checks that a read reflects its replica's commits, or counts them as missing."""
        commits: dict[str, list[Event]] = defaultdict(list)
        for event in self.events_by_type["write"]:
            if self.invocations[event["operation"]]["workload"] != "flag":
                commits[event["replica"]].append(event)
        bounds = {replica_id: build_lsn_bound(events) for replica_id, events in commits.items()}
        for event in self.events_by_type["read"]:
            if "own_flag_operation" in event and "rows" in event and not self.restored_lsns:
                self.counts["reads after an idempotent write checked"] += 1
                if event["rows"] != "[(1,)]":
                    self.add_violation("UnchangedWriteInvisible", "expected [(1,)]", event)
            if (
                event.get("missing_write_count") == event.get("included_write_count") == 0
                and not event["confirmed_only"]
                and event["replica"] in bounds
                and event["lsn"] < (bound := bounds[event["replica"]](event["start"]))
            ):
                self.add_violation("OwnCommitInvisible", f"expected LSN >= {bound}", event)

    def build_timeline(self, final: Event) -> bool:
        """Joins the journals before each restore and at the end. Returns False if one is absent."""
        journals = {final["lsn"]: final["journal"]} | {
            event["snapshot"]: event["base_journal"]
            for event in self.events_by_type["export"]
            if "base_journal" in event
        }
        row_counts = {0: 0}
        start_lsn = 0
        for end_lsn in [*(lsn - 1 for lsn in sorted(self.restored_lsns)), final["lsn"]]:
            if end_lsn not in journals:
                self.add_violation("NoFinalState", f"the restore base {end_lsn} was not exported")
                return False
            journal, first_row_count = journals[end_lsn], row_counts[start_lsn]
            expected_sequences = range(1, first_row_count + end_lsn - start_lsn + 1)
            if [sequence for sequence, _ in journal] != list(expected_sequences):
                self.add_violation("JournalMismatch", f"expected one row per LSN up to {end_lsn}")
            for sequence, operation_id in journal[first_row_count:]:
                self.timeline.append((start_lsn + sequence - first_row_count, operation_id))
            for lsn in range(start_lsn + 1, end_lsn + 1):
                row_counts[lsn] = row_counts[lsn - 1] + 1
            start_lsn = end_lsn + 1
            if start_lsn in self.restored_lsns:
                row_counts[start_lsn] = row_counts[self.restored_lsns[start_lsn]]
                self.timeline.append((start_lsn, None))
                self.counts["volume restores checked"] += 1
        return True

    def check_final_state(self, final: Event) -> None:
        """Checks the invariants that do not need the model."""
        expected_lists: dict[int, list[str]] = defaultdict(list)
        for lsn, operation_id in self.timeline[1:]:
            if operation_id is None:
                continue
            invocation = self.invocations.get(operation_id)
            if invocation is None:
                self.add_violation("UnexplainedCommit", f"{operation_id} at LSN {lsn}")
                continue
            if (first_lsn := self.commit_lsns.setdefault(operation_id, lsn)) != lsn:
                message = f"applied at LSNs {first_lsn} and {lsn}"
                self.add_violation("DuplicateCommit", message, invocation)
            expected_lists[invocation["list_key"]].append(operation_id)
            self.counts[f"applied in mode {invocation['mode']}"] += 1
            self.counts[f"applied of workload {invocation['workload']}"] += 1
        for key, elements in final["lists"]:
            if elements.split() != expected_lists[key] and not self.restored_lsns:
                difference = set(elements.split()) ^ set(expected_lists[key])
                self.add_violation("WrongList", f"list {key} differs in order or in {difference}")
        for rowid, operation_id in final["parents"]:
            for result in self.results[operation_id]:
                if result.get("rows", "[]") != "[]":
                    self.counts["returned rowids checked"] += 1
                    if result["rows"] != encode_rows([(rowid,)]):
                        self.add_violation("WrongRowid", f"the row has rowid {rowid}", result)
        # A restore removes parents whose children are queued.
        for row in final["wrong_parents"] * (not self.restored_lsns):
            self.add_violation("WrongParent", f"(rowid, expected parent, actual parent) = {row}")

    def matches_commit(self, event: Event) -> bool:
        """An idempotent write may succeed without a commit. `check_model` checks its flag."""
        commit_lsn = self.commit_lsns.get(event["operation"])
        is_idempotent = self.invocations[event["operation"]]["workload"] == "flag"
        return event["lsn"] == commit_lsn or (is_idempotent and commit_lsn is None)

    def check_outcome_expiry(self, event: Event) -> None:
        """Checks that the snapshot of an unknown write was superseded at least a lease ago."""
        first_lsn = self.invocations.get(event["operation"], {}).get("first_lsn")
        if first_lsn is None or first_lsn >= len(self.timeline):
            return
        if successor := self.invocations.get(self.timeline[first_lsn][1] or ""):
            self.counts["outcome expiries checked"] += 1
            if event["time"] < successor["time"] + (self.lease_seconds or 86400):
                self.add_violation("EarlyOutcomeExpiry", f"created at LSN {first_lsn}", event)

    def has_later_attempt(self, event: Event) -> bool:
        """Returns whether a transaction's callback ran again, which may reuse the id of `event`."""
        invocation = self.invocations.get(event["operation"], {})
        return "attempt_group" in invocation and any(
            other.get("attempt_group") == invocation["attempt_group"]
            and other["time"] > invocation["time"]
            for other in self.invocations.values()
        )

    def check_outcomes(self, final: Event) -> None:
        """Checks that each reported outcome is true, and that each queued write has one."""
        log_lsns = {transaction_id: lsn for lsn, transaction_id in final["log"]}
        # The log may omit any commit whose outcome has expired, also between two listed ones.
        omitted_lsns = set(range(1, final["lsn"] + 1)) - set(log_lsns.values())
        oldest_log_lsn = max(omitted_lsns, default=0) + 1 if self.lease_seconds else 0
        operation_ids = {
            transaction_id: event["operation"]
            for event in self.events_by_type["write"] + self.events_by_type["resolve"]
            if (transaction_id := event.get("transaction_id") or event.get("error_transaction_id"))
        }
        for event in self.events_by_type["sync"]:
            for transaction_id, lsn in event.get("committed", []):
                operation_id = operation_ids.get(transaction_id)
                if (lsn >= oldest_log_lsn and log_lsns.get(transaction_id) != lsn) or (
                    operation_id and self.commit_lsns.get(operation_id) != lsn
                ):
                    self.add_violation("LostCommit", f"{transaction_id} is not at LSN {lsn}", event)
        refusals: dict[str | None, list[Event]] = defaultdict(list)
        for event in self.events_by_type["refusal"]:
            refusals[event["operation"] or operation_ids.get(event["transaction_id"])].append(event)
            if event["error"] == "OutcomeUnknown":
                self.check_outcome_expiry(event)
            if event["error"] == "PermissionDenied":
                self.add_violation("RefusedForToken", "expected the state queued", event)
            if event["error"] == "TransactionIdReused" and not self.has_later_attempt(event):
                self.counts["competing resolutions checked"] += 1
                if not (
                    self.resolutions[event["operation"]] and event["operation"] in self.commit_lsns
                ):
                    self.add_violation("UnfoundedRefusal", "no resolution has committed", event)
        for event in self.events_by_type["outcome"]:
            self.counts["outcome lookups checked"] += 1
            if "lsn" in event and not self.matches_commit(event):
                self.add_violation("LostCommit", "find_outcome differs from the journal", event)
            if event.get("error") in ("Conflict", "Blocked"):
                refusals[event["operation"]].append(event)
        for event in self.events_by_type["cancel"]:
            # A copy of the replica that holds the write may send it first.
            start_time = self.invocations[event["operation"]]["time"]
            is_copied = any(
                copy["source"] == event["replica"]
                and copy["time"] > start_time
                and copy["start"] < event["time"]
                for copy in self.events_by_type["copy"]
            )
            if "error" not in event and not is_copied:
                self.counts["cancellations checked"] += 1
                if event["operation"] in self.commit_lsns:
                    self.add_violation("DiscardedButApplied", "no copy held the write", event)
        for operation_id, invocation in self.invocations.items():
            commit_lsn = self.commit_lsns.get(operation_id)
            results = self.results[operation_id]
            for result in results:
                if result.get("status") == "committed":
                    self.counts["acknowledgements checked"] += 1
                    if not self.matches_commit(result):
                        self.add_violation(
                            "LostCommit", f"the journal has LSN {commit_lsn}", result
                        )
            rejections = [r for r in results if "error" in r and not is_undecided(r)]
            rejections += refusals[operation_id]
            if any(map(is_undecided, results)) and invocation["workload"] != "flag":
                self.counts["queued writes checked"] += 1
                if commit_lsn is None and not rejections and operation_id not in self.cancelled_ids:
                    self.add_violation("DroppedWrite", "neither applied nor reported", invocation)
            if len(results) < self.invocation_counts[operation_id]:
                self.counts[f"interrupted writes, applied={commit_lsn is not None}"] += 1
            rejections = [r for r in rejections if r["error"] != "OutcomeUnknown"]
            if self.invocation_counts[operation_id] > 1:
                # Only these outcomes are final for a repeated transaction id.
                # A strict write on a stale one is reported as blocked, but is itself only stale.
                final_errors = ("Conflict",) + ("Blocked",) * (invocation["mode"] != "strict")
                rejections = [r for r in rejections if r["error"] in final_errors]
            if invocation["retry"]:
                # A copy of the replica may hold an earlier, stale attempt.
                rejections = [
                    r for r in rejections if r["type"] == "write" or r["error"] != "StaleSnapshot"
                ]
            if rejections and operation_id not in self.resubmitted_ids:
                self.counts["refusals checked"] += 1
                if commit_lsn is not None:
                    self.add_violation("RefusedButApplied", f"at LSN {commit_lsn}", rejections[0])

    def check_order(self) -> None:
        """Checks the real-time order of all commits, and the submission order of each replica."""
        get_bound = build_lsn_bound(self.events)
        last_lsns: dict[str, int] = defaultdict(int)
        for operation_id, invocation in self.invocations.items():
            if (lsn := self.commit_lsns.get(operation_id)) is None:
                continue
            if lsn <= (bound := get_bound(invocation["time"])):
                self.add_violation("RealTimeOrder", f"LSN {lsn} <= earlier {bound}", invocation)
            if operation_id in self.resubmitted_ids:
                continue
            thread_key = f"{invocation['replica']}/{invocation.get('thread')}"
            if lsn < (last_lsn := last_lsns[thread_key]):
                self.add_violation("DeviceOrder", f"LSN {lsn} < {last_lsn}", invocation)
            if not invocation.get("background"):
                last_lsns[thread_key] = lsn
            if invocation["row_name"]:
                row_key = f"{invocation['replica']}/{invocation['row_name']}"
                if lsn < (last_lsn := last_lsns[row_key]):
                    self.add_violation("BackgroundOrder", f"LSN {lsn} < {last_lsn}", invocation)
                if invocation.get("background"):
                    self.counts["background writes checked"] += 1
                    last_lsns[row_key] = lsn

    def list_job_values(self, cell: Sequence[Any], first_lsn: int, last_lsn: int) -> set[str]:
        """Returns the values that `cell` may have had from `first_lsn` to `last_lsn`."""
        versions = self.job_values[cell[0], cell[1]]
        first_index = bisect.bisect_right(versions, first_lsn, key=lambda version: version[0]) - 1
        return set().union(*(values for lsn, values in versions[first_index:] if lsn <= last_lsn))

    def is_own_value(self, value: str, event: Event) -> bool:
        return bool(self.device_names.get(value.partition(".")[0]) == event["device"])

    def is_superseded(self, invocation: Event, resolution: Event, choice: Event) -> bool:
        """Returns whether `mine` leaves the cell alone, as the device has assigned it again.

        The conflict lists such a cell with `mine` equal to `theirs`.
        """
        return choice["chosen"] == choice["theirs"] and any(
            (later["device"], later["job_cell"]) == (invocation["device"], choice["cell"])
            and invocation["time"] < later["time"] < resolution["time"]
            for later in self.invocations.values()
        )

    def apply_job_write(self, invocation: Event, lsn: int) -> None:
        """Checks that the overwritten value was seen or shown, and notes the possible new ones."""
        operation_id, cell = invocation["operation_id"], invocation["job_cell"]
        old_values = self.list_job_values(cell, lsn - 1, lsn - 1)
        last_lsn = min([r.get("last_lsn", lsn) for r in self.results[operation_id]], default=lsn)
        seen_values = self.list_job_values(cell, invocation["first_lsn"] or 0, last_lsn)
        new_values: set[str] = set()
        for resolution in self.resolutions[operation_id]:
            choices = [choice for choice in resolution["cells"] if choice["cell"] == cell]
            for choice in choices:
                seen_values.add(choice["theirs"])
                is_omitted = choice["choice"] == "theirs" or self.is_superseded(
                    invocation, resolution, choice
                )
                new_values |= old_values if is_omitted else {choice["chosen"]}
                seen_values |= old_values if is_omitted else set()
            if resolution["blocked"] or not choices:
                new_values.add(operation_id)
        is_retried = any(
            "cells" not in event and operation_id in (event["operation"], *event["blocked"])
            for event in self.events_by_type["resubmit"]
        )
        if is_retried or not new_values:
            new_values.add(operation_id)
        self.counts["overwrites checked"] += 1
        self.counts["resolved commits checked"] += bool(self.resolutions[operation_id])
        if not any(it in seen_values or self.is_own_value(it, invocation) for it in old_values):
            message = f"LSN {lsn} overwrites {old_values}, and the device saw {seen_values}"
            self.add_violation("UnseenOverwrite", message, invocation)
        self.job_values[cell[0], cell[1]].append((lsn, new_values))

    def check_job_rows(self, event: Event, lsn: int) -> None:
        for job_id, *values in event["jobs"]:
            for column, value in zip(JOB_COLUMNS, values, strict=True):
                if value not in (expected := self.list_job_values((job_id, column), lsn, lsn)):
                    message = f"job {job_id} has {column} {value}, expected one of {expected}"
                    self.add_violation("WrongResolution", message, event)

    def check_list_view(self, event: Event, snapshot_text: str) -> None:
        """Checks that a list is that of its snapshot, followed by the device's own appends."""
        self.counts["reads of own writes checked"] += 1
        extra_count = event["element_count"] - len(snapshot_text.split())
        if extra_count > len(event["last_elements"]):
            return
        extra_ids = event["last_elements"][len(event["last_elements"]) - max(extra_count, 0) :]
        expected_text = "".join([snapshot_text, *(f" {id_}" for id_ in extra_ids)])
        if event["rows"] != encode_rows([(expected_text,)]):
            self.add_violation("WrongView", "the snapshot's list is not a prefix", event)
            return
        for operation_id in extra_ids:
            is_in_snapshot = self.commit_lsns.get(operation_id, 1e18) <= event["lsn"]
            is_duplicate = is_in_snapshot or extra_ids.count(operation_id) > 1
            if not self.is_own_value(operation_id, event):
                self.add_violation("WrongView", f"{operation_id} is of another device", event)
            elif is_duplicate and not self.invocations[operation_id].get("transaction_id"):
                is_retry = operation_id in self.resubmitted_ids
                kind = "RetryShownTwice" if is_retry else "OwnWriteShownTwice"
                self.add_violation(kind, operation_id, event)
        list_key = int(event["sql"].removeprefix(LIST_QUERY_PREFIX))
        for invocation in self.appends[event["replica"], list_key]:
            operation_id = invocation["operation_id"]
            if self.commit_lsns.get(operation_id, 0) <= event["lsn"] or operation_id in extra_ids:
                continue
            may_be_withdrawn = (
                event["missing_write_count"]
                or operation_id in self.resubmitted_ids
                or operation_id in self.cancelled_ids
                or self.invocation_counts[operation_id] > 1
                or invocation["retry"]
            )
            for result in self.results[operation_id]:
                is_visible = "lsn" in result or (is_undecided(result) and not may_be_withdrawn)
                if is_visible and result["time"] < event["start"]:
                    self.add_violation("OwnWriteOmitted", operation_id, event)

    def apply_write(self, model: sqlite3.Connection, invocation: Event, lsn: int) -> None:
        operation_id = invocation["operation_id"]
        if invocation["job_cell"]:
            self.apply_job_write(invocation, lsn)
        for sql, expected_rows in invocation["preconditions"]:
            self.counts["preconditions checked"] += 1
            if (rows := encode_rows(model.execute(sql))) != expected_rows:
                kind = "WrongBase" if sql == HEAD_QUERY else "SilentOverwrite"
                # A resubmitted strict write runs in checked mode, which compares this query too.
                self.add_violation(kind, f"before LSN {lsn}, {sql} gives {rows}", invocation)
        bindings: dict[str, Any] = {}
        result_rows: list[Row] = []
        for statement in invocation["statements"]:
            parameters = build_parameters(statement, operation_id)
            result_rows = model.execute(statement["sql"], parameters or bindings).fetchall()
            if statement["bind"] and not result_rows:
                self.add_violation("GuardIgnored", f"no row to bind at LSN {lsn}", invocation)
                return
            if statement["bind"]:
                bindings.update(zip(statement["bind"], result_rows[0], strict=True))
        # `check_final_state` checks the rowid that a parent returns.
        for index, result in enumerate(
            self.results[operation_id] * (invocation["workload"] != "parent")
        ):
            # The rows of a queued write are binding, unless the write may run on other data.
            is_binding = result.get("status") == "committed" or (
                result.get("status") == "queued"
                and result["rows"] != "[]"
                and invocation["mode"] != "script"
                and operation_id not in self.forced_ids
            )
            if is_binding and "rows" in result and result["rows"] != encode_rows(result_rows):
                message = f"expected {encode_rows(result_rows)} at LSN {lsn}"
                # A copy of the replica may have forced the write under the same id.
                is_repeated = index or operation_id in self.forced_ids
                kind = "WrongRepeatedResult" if is_repeated else "WrongWriteResult"
                self.add_violation(kind, f"mode {invocation['mode']}: {message}", result)

    def check_model(self, final: Event) -> None:
        """Replays the journal in plain SQLite, and compares every read at its LSN."""
        reads: dict[int, list[Event]] = defaultdict(list)
        expected_total = encode_rows([(ACCOUNT_COUNT * INITIAL_BALANCE, ACCOUNT_COUNT)])
        for event in self.events_by_type["read"]:
            if "rows" in event and event["sql"] == TOTAL_QUERY:
                self.counts["bank totals checked"] += 1
                if event["rows"] != expected_total:
                    self.add_violation("WrongTotal", f"expected {expected_total}", event)
            if "lsn" in event and (event["included_write_count"] == 0 or "element_count" in event):
                reads[event["lsn"]].append(event)
            has_early_rows = event.get("round_trips") and not event["pages_fetched"]
            self.counts["reads with early rows"] += bool(has_early_rows and event["has_slow_link"])
        flag_results: dict[int, list[Event]] = defaultdict(list)
        for event in self.events_by_type["write"]:
            if "lsn" in event and self.invocations[event["operation"]]["workload"] == "flag":
                flag_results[event["lsn"]].append(event)
        watch_checks: dict[int, list[Event]] = defaultdict(list)
        for event in self.events_by_type["watch_check"]:
            watch_checks[event["expected_lsn"]].append(event)
        saved_models: dict[int, bytes] = {}
        for event in self.events:
            if event["type"] in CONTENT_VIOLATIONS and ("tables" in event or "rows" in event):
                reads[event.get("snapshot") or event["lsn"]].append(event)
        with contextlib.closing(create_database(":memory:")) as model:
            for lsn, operation_id in self.timeline:
                if operation_id is None:
                    source_lsn = self.restored_lsns[lsn]
                    model.deserialize(saved_models[source_lsn])
                    for cell, versions in self.job_values.items():
                        versions.append((lsn, self.list_job_values(cell, source_lsn, source_lsn)))
                elif operation_id in self.invocations:
                    self.apply_write(model, self.invocations[operation_id], lsn)
                if lsn in self.restored_lsns.values():
                    saved_models[lsn] = model.serialize()
                for event in flag_results[lsn]:
                    flag_id = self.invocations[event["operation"]]["flag_id"]
                    if not model.execute("SELECT 1 FROM flag WHERE id = ?", [flag_id]).fetchall():
                        self.add_violation("LostCommit", f"flag {flag_id} is absent", event)
                for event in watch_checks[lsn]:
                    self.counts["last changes of watches checked"] += 1
                    if event["rows"] != (rows := encode_rows(model.execute(event["sql"]))):
                        self.add_violation("MissedChange", f"expected {rows}", event)
                for event in reads.pop(lsn, []):
                    self.counts["watch reports compared with the model"] += "watch" in event
                    self.counts[f"{event['type']}s compared with the model"] += 1
                    kind = CONTENT_VIOLATIONS.get(event["type"], "WrongRead")
                    if "jobs" in event:
                        self.check_job_rows(event, lsn)
                    if "element_count" in event and not event["confirmed_only"]:
                        self.check_list_view(event, model.execute(event["sql"]).fetchall()[0][0])
                    if "tables" in event:
                        if event["integrity"] != "ok" or event["tables"] != encode_tables(model):
                            self.add_violation(kind, "differs from the model", event)
                    elif event["sql"] == JOB_QUERY or event.get("included_write_count"):
                        continue
                    elif event["rows"] != (rows := encode_rows(model.execute(event["sql"]))):
                        self.add_violation(kind, f"expected {rows}", event)
        for event in self.events_by_type["resubmit"]:
            for choice in event.get("cells", []):
                self.counts["conflict listings checked"] += 1
                expected = self.list_job_values(choice["cell"], *event["lsn_range"])
                if choice["theirs"] not in expected and not self.is_own_value(
                    choice["theirs"], event
                ):
                    self.add_violation("WrongConflict", f"expected theirs in {expected}", event)
        for lsn, events in reads.items():
            self.add_violation("WrongRead", f"LSN {lsn} is not in the journal", events[0])


def count_outlasted_tokens(call: Event, events: list[Event]) -> int:
    """Counts the refreshed tokens that arrived during `call`, and may have expired during it."""
    return sum(
        event["type"] == "token_refresh"
        and event["process"] == call.get("process")
        and call["start"] < event["time"]
        and event["start"] + TOKEN_SECONDS - 1 < call["time"]
        for event in events
    )


def check_history(events: list[Event]) -> tuple[list[Violation], Counter[str]]:
    violations: list[Violation] = []
    counts: Counter[str] = Counter()
    events_by_volume: dict[str, list[Event]] = defaultdict(list)
    lease_seconds = next((e["lease_seconds"] for e in events if e["type"] == "start"), None)
    # `VolumeChecker.check_access` checks the last two.
    expected_errors = {*EXPECTED_ERRORS, "PermissionDenied", "VolumeNotFound"}
    if any(event.get("outcome_seconds") for event in events):
        expected_errors.add("OutcomeUnknown")
    for event in events:
        if event["type"] == "failure":
            violations.append(Violation(event["kind"], event["message"]))
        elif "volume" in event:
            events_by_volume[event["volume"]].append(event)
        if error := event.get("error"):
            counts[f"error {error} in {event['type']}"] += 1
            # docs/reference/rust-client.md lists the writes that cannot be retried or forced.
            is_documented = event["type"] == "resolve" and re.search(
                "has no expectations|never inserted|the outbox has no write", event["message"]
            )
            # `find_retry_violations` checks that a later write exists.
            is_documented = is_documented or (
                (event["type"], error) == ("resolve", "InvalidArgument")
                and any(
                    pattern.search(event["message"])
                    for pattern in (SUPERSEDED_RETRY_PATTERN, SUPERSEDED_RESOLUTION_PATTERN)
                )
            )
            # `VolumeChecker.check_outcomes` checks that another resolution exists.
            is_documented = is_documented or (
                event.get("state") == "unknown" and "resolution" in event["message"]
            )
            # The repetition of a command whose reply was lost finds nothing to do.
            is_repetition = (event["type"], error) == ("snapshot_deletion", "SnapshotNotFound")
            # The device hides a queued parent that depends on a refused write.
            is_documented = is_documented or (
                event["type"] == "write" and "FOREIGN KEY" in event.get("message", "")
            )
            # A call refreshes its token at most twice.
            is_documented = is_documented or (
                error == "TokenExpired" and count_outlasted_tokens(event, events) >= 2
            )
            if error not in expected_errors and not is_documented and not is_repetition:
                violations.append(Violation(f"UnexpectedError/{error}", describe_event(event)))
        elif event["type"] in ("gc", "write_invoke", "token_refresh", "abandoned_write_uploaded"):
            counts[event["type"]] += 1
        elif event["type"] == "counts":
            counts.update(event["counts"])
        elif event["type"] == "resolve":
            counts[f"outbox {event['action']}"] += 1
    for volume_events in events_by_volume.values():
        checker = VolumeChecker(volume_events, lease_seconds)
        checker.check_volume()
        violations += checker.violations
        counts += checker.counts
    return violations, counts
