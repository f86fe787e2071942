"""Checks that a retry or a resolution is refused as superseded only after a later write."""

import math
import re
from collections.abc import Iterator, Mapping

from common import Event

SUPERSEDED_RETRY_PATTERN = re.compile(
    "a retry of write .* can overwrite a value that a later write"
)
SUPERSEDED_RESOLUTION_PATTERN = re.compile(
    r"write .* would overwrite job\.(\w+), which a later write of this device may have assigned"
)
# Each matches the table, the first assigned column if there is one, and the keys of the rows.
ASSIGNMENT_PATTERNS = (
    re.compile(r"UPDATE (\w+) SET (\w+) = .* WHERE (?:id|key) (?:= |IN \()(\d+(?:, \d+)*)", re.S),
    re.compile(r"(?:REPLACE|INSERT OR IGNORE) INTO (\w+) VALUES \(()(\d+)"),
)


def list_assigned_cells(invocation: Event) -> set[tuple[str, str, str]]:
    """Returns the table, column and key of each cell of an existing row that a write can assign."""
    return {
        (match[1], match[2], key)
        for statement in invocation["statements"]
        for pattern in ASSIGNMENT_PATTERNS
        if (match := pattern.match(statement["sql"]))
        for key in match[3].split(", ")
    }


def can_be_script(invocation: Event, calls: list[Event]) -> bool:
    """Returns whether the outbox can hold a write in `script` mode.

    `calls` are the results and resubmissions of that write.
    """
    # An online call with `retry` sends the write as a script. An offline one keeps its mode.
    is_queued_offline = any(call.get("status") == "queued" for call in calls)
    return (
        invocation.get("mode") == "script"
        or (invocation["retry"] and not is_queued_offline)
        or any(call.get("action") == "force" for call in calls)
    )


def has_superseding_write(retry: Event, events: Mapping[str, list[Event]]) -> bool:
    """Returns whether the replica of `retry` can hold a write that supersedes the retried one."""
    # By replica, the time before which its writes are in the files of the retrying replica.
    end_times = {retry["replica"]: retry["time"]}
    for copy in reversed(events["copy"]):
        if copy["target"] in end_times:
            end_times[copy["source"]] = copy["time"]

    def list_own_events(event_type: str) -> list[Event]:
        return [
            event
            for event in events[event_type]
            if event["time"] < end_times.get(event["replica"], -math.inf)
        ]

    invocations = list_own_events("write_invoke")
    calls = list_own_events("write") + list_own_events("resubmit")
    calls = [call for call in calls if call["operation"] == retry["operation"]]
    finish_times = {event["operation"]: event["time"] for event in events["write"]}

    def can_follow(later: Event, refused: Event) -> bool:
        # Concurrent calls can enter the outbox in either order. A killed call has no result.
        finish_time = finish_times.get(later["operation_id"], math.inf)
        is_same_process = later["process"] == refused["process"]
        return bool(max(later["time"], finish_time if is_same_process else 0) > refused["time"])

    def can_supersede(later: Event, refused: Event) -> bool:
        later_cells = list_assigned_cells(later)
        if match := SUPERSEDED_RESOLUTION_PATTERN.search(retry["message"]):
            # A queued write whose pages cannot be fetched assigns its column in every row.
            # A VACUUM is stored as raw pages, which count as assigning every column.
            is_vacuum = any(statement["sql"] == "VACUUM" for statement in later["statements"])
            return is_vacuum or any(cell[:2] == ("job", match[1]) for cell in later_cells)
        # A write whose accesses the replica does not know counts as assigning every cell of a
        # `script` write. The history does not show which writes those are.
        return can_be_script(refused, calls) or bool(list_assigned_cells(refused) & later_cells)

    return any(
        later["operation_id"] != refused["operation_id"]
        and can_follow(later, refused)
        and can_supersede(later, refused)
        for refused in invocations
        if refused["operation_id"] == retry["operation"]
        for later in invocations
    )


def find_retry_violations(events: Mapping[str, list[Event]]) -> Iterator[tuple[str, str, Event]]:
    """Yields each refusal of a retry that no later write explains. `events` is by event type."""
    for event in events["resolve"]:
        if SUPERSEDED_RETRY_PATTERN.search(event.get("message", "")) and not (
            event["action"] == "retry" and has_superseding_write(event, events)
        ):
            yield "UnfoundedRefusal", "no later write of the replica assigns its cells", event
        if SUPERSEDED_RESOLUTION_PATTERN.search(event.get("message", "")) and not (
            event["action"] == "resolve"
            and any(
                has_superseding_write(event | {"operation": operation_id}, events)
                for operation_id in (event["operation"], *event.get("blocked", ()))
            )
        ):
            yield "UnfoundedRefusal", "no later write of the replica assigns its column", event
