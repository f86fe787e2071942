"""Injects violations into a history, to show that the checker detects them."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import closing
from typing import Any

from checker import VolumeChecker, build_lsn_bound, check_history
from common import (
    ACCOUNT_COUNT,
    HEAD_QUERY,
    SCAN_QUERY,
    TOTAL_QUERY,
    Event,
    build_statement,
    create_database,
    encode_rows,
)
from reference_history import build_reference_history


def generate_added_events(
    events: list[Event], commit: Event, sync: Event
) -> Iterator[tuple[str, list[Event]]]:
    """Like `generate_mutations`, for the violations that further events cause."""
    base = {key: sync[key] for key in ("volume", "start", "time")}
    call = base | {key: sync[key] for key in ("replica", "process", "device")}
    interval = base | {"effect_start": sync["start"] - 1, "effect_end": sync["time"] + 1}
    failed_read = call | {"type": "read", "sql": HEAD_QUERY, "error": "NotResident"}
    expiry = base | {"type": "export", "snapshot": 1, "error": "SnapshotExpired"}
    later_export = {"type": "export", "snapshot": 1, "start": sync["time"] + 1, "tables": {}}
    flag_read = {"type": "read", "sql": HEAD_QUERY, "own_flag_operation": "", "rows": "[(0,)]"}
    report = call | {"type": "read", "sql": HEAD_QUERY, "watch": "w", "confirmed_only": True}
    report |= {"lsn": sync["lsn"], "rows": encode_rows([(sync["lsn"],)]), "included_write_count": 0}
    older_rows = encode_rows([(sync["lsn"] - 1,)])
    watch_check = {"type": "watch_check", "sql": HEAD_QUERY, "expected_lsn": sync["lsn"]}
    additions = {
        "WatchRegression": [report, report | {"lsn": sync["lsn"] - 1, "rows": older_rows}],
        "UnchangedRowsReported": [report, report],
        "MissedChange": [call | watch_check | {"rows": older_rows}],
        "RevokedDeviceServed": [interval | {"type": "revocation", "target": sync["device"]}],
        "DeletedVolumeServed": [interval | {"type": "deletion"}],
        "UnfoundedRefusal": [call | {"type": "sync", "error": "VolumeNotFound"}],
        "UnexpectedError/TokenExpired": [
            call | {"type": "token_refresh"},
            call | {"type": "token_refresh", "start": sync["time"] + 8, "time": sync["time"] + 9},
            call | {"type": "sync", "error": "TokenExpired", "time": sync["time"] + 10},
        ],
        "PinNotResident": [failed_read | {"is_pinned": True}],
        "NotResidentOnline": [failed_read | {"is_online": True}],
        "NamedSnapshotExpired": [expiry | {"is_named": True}],
        "ExpiredSnapshotReturned": [expiry, base | later_export | {"integrity": "ok"}],
        "WrongSummary": [
            base | {"type": "changes", "differing_pages": [1], "output": {"pages": []}}
        ],
        "WrongListing": [
            base | {"type": "revoked_list", "names": ["a"], "output": {"devices": []}}
        ],
        "WrongRepeatedResult": [commit | {"rows": "[(-1,)]"}],
        "UnchangedWriteInvisible": [call | flag_read],
        "DiscardedButApplied": [commit | {"type": "cancel", "replica": "uncopied"}],
        "EarlyOutcomeExpiry": [
            commit | {"type": "refusal", "error": "OutcomeUnknown", "message": ""}
        ],
        "RefusedForToken": [commit | {"type": "refusal", "error": "PermissionDenied"}],
    }
    for kind, added_events in additions.items():
        yield kind, [*events, *added_events]


def add_refused_retry(events: list[Event], **later_fields: Any) -> list[Event]:
    """Adds two writes of one cell, and a refused retry of the first on a copy of their replica.

    `later_fields` replace fields of the second write.
    """
    start_time = events[-1]["time"]
    base: Event = {"volume": events[0]["volume"], "replica": "source", "process": "p3"}
    refused: Event = next(event for event in events if event.get("job_cell")) | base
    refused |= {"operation_id": "refused", "time": start_time + 2}
    later: Event = refused | {"operation_id": "later", "time": start_time + 4} | later_fields
    writes = []
    for invocation in refused, later:
        result = {"type": "write", "operation": invocation["operation_id"], "error": "Conflict"}
        times = {"start": invocation["time"], "time": invocation["time"] + 0.5}
        writes += [invocation, base | result | times]
    copy: Event = {"type": "copy", "source": "source", "target": "copy"}
    copy |= {"start": start_time + 5, "time": start_time + 6}
    retry: Event = {"type": "resolve", "action": "retry", "operation": "refused", "replica": "copy"}
    retry |= {"start": start_time + 8, "time": start_time + 9, "error": "InvalidArgument"}
    retry["message"] = "a retry of write 0 can overwrite a value that a later write has assigned"
    return [*events, *writes, base | copy, base | retry]


def add_converted_write(
    events: list[Event],
    is_retry_enabled: bool = False,
    force_replica: str | None = None,
    **result_fields: Any,
) -> list[Event]:
    """Like `add_refused_retry` with two different cells, where the first write may become a script.

    `result_fields` replace fields of its result. `force_replica` forces it before the copy.
    """
    statements = [build_statement("UPDATE job SET status = '' WHERE id = 1")]
    *events, refused, result, later, later_result, copy, retry = add_refused_retry(
        events, statements=statements
    )
    writes = [refused | {"retry": is_retry_enabled}, result | result_fields, later, later_result]
    if force_replica:
        force: Event = {
            "type": "resubmit",
            "action": "force",
            "operation": "refused",
            "blocked": [],
        }
        writes.append(copy | force | {"replica": force_replica, "time": copy["start"]})
    return [*events, *writes, copy, retry]


def add_refused_resolution(events: list[Event], **later_fields: Any) -> list[Event]:
    """Like `add_refused_retry`, with a resolution in place of the retry."""
    *events, retry = add_refused_retry(events, **later_fields)
    message = (
        "write 0 would overwrite job.status, which a later write of this device may have assigned"
    )
    return [*events, retry | {"action": "resolve", "message": message}]


def generate_unfounded_retry_refusals(events: list[Event]) -> Iterator[list[Event]]:
    """Yields histories in which the second write of `add_refused_retry` cannot supersede."""
    yield add_refused_retry(events, replica="other")
    # It precedes the refused write, or follows the copy.
    for delay in 1, 7:
        yield add_refused_retry(events, time=events[-1]["time"] + delay)
    for assignment in "status = '' WHERE id = 1", "owner = '' WHERE id = 0":
        statements = [build_statement(f"UPDATE job SET {assignment}")]
        yield add_refused_retry(events, statements=statements)
    yield add_converted_write(events, is_retry_enabled=True, status="queued")
    yield add_converted_write(events, force_replica="other")
    yield add_refused_resolution(events, replica="other")
    for target in "job SET owner", "account SET status":
        statements = [build_statement(f"UPDATE {target} = '' WHERE id = 0")]
        yield add_refused_resolution(events, statements=statements)
    yield add_refused_resolution(events, time=events[-1]["time"] + 1)


def generate_mutations(events: list[Event]) -> Iterator[tuple[str, list[Event]]]:
    """Yields an expected violation kind and a copy of one volume's `events` that contains it."""
    final = next(event for event in events if event["type"] == "final")
    journal = final["journal"]
    lsns = {operation_id: lsn for lsn, operation_id in journal}
    checker = VolumeChecker(events, lease_seconds=None)

    def find_event(event_type: str, predicate: Callable[[Event], Any]) -> Event:
        return next(filter(predicate, reversed(checker.events_by_type[event_type])))

    def mutate_event(original: Event, **fields: Any) -> list[Event]:
        return [event | fields if event is original else event for event in events]

    def is_single_attempt(event: Event) -> bool:
        operation_id = event["operation"]
        is_resubmitted = operation_id in checker.resubmitted_ids
        return checker.invocation_counts[operation_id] == 1 and not is_resubmitted

    commits: dict[str, list[Event]] = defaultdict(list)
    for event in checker.events_by_type["write"]:
        is_append = checker.invocations[event["operation"]]["workload"] == "append"
        if "lsn" in event and "rows" in event and is_single_attempt(event) and is_append:
            thread_name = checker.invocations[event["operation"]]["thread"]
            commits[f"{event['replica']}/{thread_name}"].append(event)
    *_, earlier_commit, commit = max(commits.values(), key=len)
    remaining_rows = [row for row in journal if row[1] != commit["operation"]]
    yield "LostCommit", mutate_event(final, journal=remaining_rows)
    extra_lsn = len(journal) + 1
    yield "DuplicateCommit", mutate_event(final, journal=[*journal, (extra_lsn, journal[1][1])])
    yield "UnexplainedCommit", mutate_event(final, journal=[*journal, (extra_lsn, "unknown")])
    yield "RefusedButApplied", mutate_event(commit, status=None, error="Conflict")
    # Only a later attempt of the same transaction excuses a reused id.
    invocation = checker.invocations[commit["operation"]]
    other_attempts = [
        invocation
        | {"operation_id": group, "attempt_group": group, "time": invocation["time"] + delay}
        for group, delay in (("own", -0.001), ("other", 0.001))
    ]
    reuse = commit | {"type": "refusal", "error": "TransactionIdReused", "message": ""}
    yield (
        "UnfoundedRefusal",
        [*mutate_event(invocation, attempt_group="own"), *other_attempts, reuse],
    )
    for mutated_events in generate_unfounded_retry_refusals(events):
        yield "UnfoundedRefusal", mutated_events
    yield "WrongWriteResult", mutate_event(commit, rows="[(-1,)]")
    swapped_ids = {
        commit["lsn"]: earlier_commit["operation"],
        earlier_commit["lsn"]: commit["operation"],
    }
    swapped_rows = [(lsn, swapped_ids.get(lsn, operation_id)) for lsn, operation_id in journal]
    yield "RealTimeOrder", mutate_event(final, journal=swapped_rows)
    yield "DeviceOrder", mutate_event(final, journal=swapped_rows)
    reversed_lists = [(key, " ".join(text.split()[::-1])) for key, text in final["lists"]]
    yield "WrongList", mutate_event(final, lists=reversed_lists)
    yield "WrongParent", mutate_event(final, wrong_parents=[(1, "expected", "actual")])
    yield "WrongExport", mutate_event(final, tables=final["tables"] | {"document": "[]"})
    scan = find_event("read", lambda event: event["sql"] == SCAN_QUERY and "lsn" in event)
    yield "WrongRead", mutate_event(scan, lsn=scan["lsn"] - 1, included_write_count=0)
    total = find_event("read", lambda event: event["sql"] == TOTAL_QUERY and "rows" in event)
    yield "WrongTotal", mutate_event(total, rows=encode_rows([(1, ACCOUNT_COUNT)]))
    sync = find_event("sync", lambda event: "lsn" in event)
    later_sync = sync | {"start": sync["time"] + 0.001, "time": sync["time"] + 0.002}
    yield "SnapshotRegression", [*events, later_sync | {"lsn": sync["lsn"] - 1}]
    yield "LeasedSnapshotExpired", [*events, later_sync | {"error": "SnapshotExpired"}]
    yield "StaleSync", mutate_event(sync, lsn=build_lsn_bound(events)(sync["start"]) - 1)
    applied = checker.invocations[commit["operation"]]
    stale_base = encode_rows([(commit["lsn"] - 2,)])
    yield "WrongBase", mutate_event(applied, preconditions=[(HEAD_QUERY, stale_base)])
    yield "SilentOverwrite", mutate_event(applied, preconditions=[(SCAN_QUERY, "[]")])
    yield from generate_added_events(events, commit, sync)
    fork, backup, lookup, feed_state, delivery = (
        checker.events_by_type[event_type][0]
        for event_type in (
            "fork_export",
            "backup_export",
            "time_lookup",
            "feed_state",
            "feed_commit",
        )
    )
    yield "WrongFork", mutate_event(fork, snapshot=fork["snapshot"] - 1)
    yield "WrongFork", mutate_event(fork, error="SnapshotExpired")
    yield "WrongBackup", mutate_event(backup, lsn=backup["lsn"] + 1)
    yield "StaleBackup", mutate_event(backup, start=final["start"])
    yield "WrongTimeLookup", mutate_event(lookup, snapshot=lookup["snapshot"] - 1)
    yield "WrongTimeLookup", mutate_event(lookup, snapshot=lookup["snapshot"] + 1)
    yield "WrongFeedState", mutate_event(feed_state, lsn=feed_state["lsn"] - 1)
    yield "WrongFeedCommit", mutate_event(delivery, wrong_keys=[("list", {"key": 0})])
    yield "WrongFeedCommit", mutate_event(delivery, is_complete=False)
    yield "WrongFeedCommit", mutate_event(final, log=[(delivery["lsn"], "other")])
    for omitted in delivery, checker.events_by_type["feed_commit"][-1]:
        yield "FeedGap", [event for event in events if event is not omitted]
    yield "FeedDuplicate", [*events, delivery | {"start": final["start"], "time": final["time"]}]
    yield "FeedDuplicate", sorted([*events, delivery], key=lambda event: event["time"])
    own_read = find_event(
        "read",
        lambda event: (
            event.get("last_elements")
            and event["included_write_count"]
            and lsns.get(operation_id := event["last_elements"][-1], 0) > event["lsn"]
            and event["element_count"] <= len(event["last_elements"])
            and any(
                "lsn" in result
                and result["time"] < event["start"]
                and result["replica"] == event["replica"]
                for result in checker.results[operation_id]
            )
        ),
    )
    *older_ids, own_id = own_read["last_elements"]
    for kind, elements in (
        ("OwnWriteOmitted", older_ids),
        ("WrongView", [*older_ids, own_id, "p0.0"]),
    ):
        rows = encode_rows([("".join(f" {id_}" for id_ in elements),)])
        fields = {"element_count": len(elements), "last_elements": elements, "rows": rows}
        yield kind, mutate_event(own_read, **fields)
    yield "WrongResolution", mutate_event(final, jobs=[(0, "unknown", "unknown")])
    # A superseded cell keeps the newest value, and only the device's own write supersedes.
    superseded = find_event("resubmit", lambda event: event["cells"][0]["cell"] == [1, "owner"])
    listed_value = superseded["cells"][0]["theirs"]
    yield "WrongResolution", mutate_event(final, jobs=[(1, "initial", listed_value)])
    newer = find_event("write_invoke", lambda event: event["row_name"] == "newer")
    yield "UnseenOverwrite", mutate_event(newer, device="d2")
    for write_time in superseded["time"] + 1, 0.0:
        yield "UnseenOverwrite", mutate_event(newer, time=write_time)
    yield "WrongRowid", mutate_event(final, parents=[(0, id_) for _, id_ in final["parents"]])
    unseen_events = [
        event | {"cells": [cell | {"theirs": "unknown"} for cell in event["cells"]]}
        if "cells" in event
        else event
        for event in events
    ]
    yield "WrongConflict", unseen_events
    yield "UnseenOverwrite", unseen_events
    # A recorded write may also have been cancelled or reported, which would explain its absence.
    dropped_id = "dropped"
    queued = {
        key: commit[key] for key in ("type", "volume", "replica", "process", "start", "time")
    } | {"operation": dropped_id, "status": "queued", "rows": "[]"}
    yield "DroppedWrite", [*events, applied | {"operation_id": dropped_id}, queued]


def check_model_restore() -> None:
    """Fails if a statement from before `deserialize` reads a root page of the old database."""
    images = []
    for names in ("ab", "ba"):
        with closing(create_database(":memory:")) as database:
            for name in names:
                database.execute(f"CREATE TABLE {name} AS SELECT '{name}' AS name")
            images.append(database.serialize())
    with closing(create_database(":memory:")) as model:
        for image in images * 2:
            model.deserialize(image)
            for name in "ab":
                rows = model.execute(f"SELECT name FROM {name}").fetchall()
                assert rows == [(name,)], f"table {name} of the restored model has the rows {rows}"


def run_self_test() -> list[tuple[str, bool]]:
    """Returns each mutation's expected violation kind, and whether the checker reports it."""
    check_model_restore()
    events = build_reference_history()
    for valid_events in (
        events,
        add_refused_retry(events),
        add_refused_resolution(events),
        add_converted_write(events, is_retry_enabled=True),
        add_converted_write(events, force_replica="source"),
    ):
        violations, _ = check_history(valid_events)
        assert not violations, f"the reference history has violations: {violations}"
    return [
        (kind, any(violation.kind == kind for violation in check_history(mutated_events)[0]))
        for kind, mutated_events in generate_mutations(events)
    ]
