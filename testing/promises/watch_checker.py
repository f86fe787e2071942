"""Checks the order of a watch's reports. `VolumeChecker.check_model` compares their rows."""

from collections.abc import Iterator

from common import Event


def find_watch_violations(reads: list[Event]) -> Iterator[tuple[str, str, Event]]:
    """Yields the kind, the message and the event of each violation among `reads`."""
    last_reports: dict[str, Event] = {}
    last_lsns: dict[str, int] = {}
    for event in reads:
        if (watch_id := event.get("watch")) is None:
            continue
        previous, last_reports[watch_id] = last_reports.get(watch_id, {}), event
        if "rows" not in event:
            continue
        if event["lsn"] < (last_lsn := last_lsns.get(watch_id, 0)):
            yield "WatchRegression", f"expected LSN >= {last_lsn}", event
        last_lsns[watch_id] = event["lsn"]
        if event["rows"] == previous.get("rows"):
            yield "UnchangedRowsReported", "the previous report has the same rows", event
