"""The rows of peers-wake.csv and peers-hot.csv, and their summaries as Markdown tables."""

import csv
import dataclasses
import math
import pathlib
import statistics
from collections import defaultdict
from collections.abc import Sequence


@dataclasses.dataclass(frozen=True)
class WakeResult:
    case: str
    system: str
    variant: str
    # Infinite if the wake did not finish.
    ack_s: float
    bytes_down: int | None
    error: str


@dataclasses.dataclass(frozen=True)
class HotResult:
    system: str
    variant: str
    writer_count: int
    commits_per_s: float
    # Writers with no acknowledgement in the measured window.
    starved_writer_count: int
    # Writers that exited with an error, or still waited for a reply at the end.
    failed_writer_count: int
    # This and the two counts that the server holds include the warm-up.
    acknowledged_count: int
    event_count: int
    decrement_count: int
    most_common_error: str


def write_csv(path: pathlib.Path, results: Sequence[WakeResult] | Sequence[HotResult]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(field.name for field in dataclasses.fields(results[0]))
        writer.writerows(map(dataclasses.astuple, results))


def print_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    for cells in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(map(str, cells)), "|")
    print()


def print_wake_table(results: Sequence[WakeResult]) -> None:
    groups = defaultdict(list)
    for result in sorted(results, key=lambda it: (len(it.case), it.case)):
        groups[result.case, result.system, result.variant].append(result)
    rows = []
    for key, group in groups.items():
        times = [it.ack_s for it in group]
        sizes = [it.bytes_down for it in group if it.bytes_down and math.isfinite(it.ack_s)]
        finished = f"{sum(map(math.isfinite, times))} of {len(times)}"
        size_kb = f"{statistics.median(sizes) / 1000:.0f}" if sizes else ""
        rows.append(
            [*key, f"{statistics.median(times):.2f}", f"{max(times):.2f}", finished, size_kb]
        )
    print_table(["Case", "System", "Variant", "Median, s", "Worst, s", "Finished", "KB down"], rows)


def print_hot_table(results: Sequence[HotResult]) -> None:
    header = [field.name for field in dataclasses.fields(HotResult)]
    print_table(header, [dataclasses.astuple(result) for result in results])
