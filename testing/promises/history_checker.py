"""Checks the change feed's deliveries and `--at`. `VolumeChecker.check_model` compares the rows."""

import bisect
from collections.abc import Iterator

from common import TIME_RESOLUTION_SECONDS, Event


def find_feed_violations(
    deliveries: list[Event], acknowledgements: list[Event], final: Event
) -> Iterator[tuple[str, str, Event]]:
    """Yields the kind, the message and the event of each violation. The feed starts after LSN 1."""
    transaction_ids = dict(final["log"])
    acknowledgement_times = [event["time"] for event in acknowledgements]
    highest_lsn, previous = 1, {"start": -1, "lsn": 0}
    for event in deliveries:
        lsn = event["lsn"]
        is_same_batch = event["start"] == previous["start"]
        index = bisect.bisect_left(acknowledgement_times, event["start"])
        acknowledged_lsn = acknowledgements[index - 1]["lsn"] if index else 1
        if lsn > (next_lsn := (previous["lsn"] if is_same_batch else highest_lsn) + 1):
            yield "FeedGap", f"expected LSN <= {next_lsn}", event
        if lsn < (first_lsn := next_lsn if is_same_batch else acknowledged_lsn + 1):
            yield "FeedDuplicate", f"expected LSN >= {first_lsn}", event
        if transaction_ids.get(lsn, event["transaction_id"]) != event["transaction_id"]:
            yield "WrongFeedCommit", f"expected transaction {transaction_ids[lsn]}", event
        if event["wrong_keys"] or not event["is_complete"]:
            yield "WrongFeedCommit", "expected all changes, with the copy's rows as `old`", event
        highest_lsn, previous = max(highest_lsn, lsn), event
    if highest_lsn != final["lsn"]:
        yield "FeedGap", f"the feed ends at LSN {highest_lsn}", final


def find_time_violations(
    lookups: list[Event], invocation_times: dict[int, float]
) -> Iterator[tuple[str, str, Event]]:
    """`invocation_times` has, by LSN, the time at which the committed write was first invoked."""
    for event in lookups:
        if event["snapshot"] < event["named_lsn"]:
            yield "WrongTimeLookup", "a later snapshot from before that time had a name", event
        invocation_time = invocation_times.get(event["snapshot"], 0)
        if invocation_time > event["requested_time"] + TIME_RESOLUTION_SECONDS:
            yield "WrongTimeLookup", f"that write was invoked at {invocation_time}", event
