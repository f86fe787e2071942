"""The wake cycle: a cold device, and devices that slept through a number of commits."""

import contextlib
import dataclasses
import itertools
import pathlib
import sqlite3
import time
from collections.abc import Iterator

import database
from results import WakeResult
from servers import Service

NEAR_COMMIT_COUNT = 100
# A case in which this many wakes have timed out, and none has finished, is abandoned.
MAX_TIMEOUT_COUNT = 2
# Each run of a device logs its events under numbers of its own.
EVENT_NUMBERS_PER_RUN = 100_000


@dataclasses.dataclass(frozen=True)
class WakeOptions:
    source_path: pathlib.Path
    row_count: int
    repeat_count: int
    timeout_s: float


@dataclasses.dataclass(frozen=True)
class WakeCase:
    variant: str
    # None for a cold device.
    missed_commit_count: int | None

    def get_name(self) -> str:
        return "cold" if self.missed_commit_count is None else f"{self.missed_commit_count} behind"


def list_cases(service_type: type[Service], far_commit_count: int) -> list[WakeCase]:
    return [
        WakeCase(variant, commit_count)
        for commit_count in (None, NEAR_COMMIT_COUNT, far_commit_count)
        for variant in service_type.wake_variants
        # A full copy cannot be downloaded within a cold wake.
        if (variant, commit_count) != ("full", None)
    ]


class WakeMeasurement:
    """Measures one case on servers of its own. Each wake is that of another technician's device."""

    def __init__(self, options: WakeOptions, service: Service, case: WakeCase) -> None:
        self.options, self.service, self.case = options, service, case
        self.technician_ids = range(1, options.repeat_count + 1)
        self.event_numbers = itertools.count(0, EVENT_NUMBERS_PER_RUN)

    def measure_wakes(self) -> Iterator[WakeResult]:
        if self.case.missed_commit_count is not None:
            self.warm_devices()
            self.write_history(self.case.missed_commit_count)
        errors = []
        for technician_id in self.technician_ids:
            result = self.measure_wake(technician_id)
            yield result
            errors.append(result.error)
            if errors == ["timeout"] * MAX_TIMEOUT_COUNT:
                return

    def warm_devices(self) -> None:
        for technician_id in self.technician_ids:
            self.service.run_setup(
                f"technician{technician_id}",
                self.case.variant,
                "run_wake",
                technician_id=technician_id,
                event_number=next(self.event_numbers),
            )

    def write_history(self, commit_count: int) -> None:
        """Makes `commit_count` commits, and fails unless a new device sees them."""
        self.service.write_history(
            row_count=self.options.row_count,
            event_number=next(self.event_numbers),
            commit_count=commit_count,
        )
        self.service.prepare_wake()
        result = self.service.run_setup("audit", self.case.variant, "count_writes")
        if result["event_count"] < commit_count:
            raise RuntimeError(f"{self.service.system} lacks part of the history: {result}")

    def measure_wake(self, technician_id: int) -> WakeResult:
        self.service.prepare_wake()
        with self.service.start_device(
            f"technician{technician_id}",
            self.case.variant,
            "run_wake",
            has_link=True,
            technician_id=technician_id,
            event_number=next(self.event_numbers),
        ) as run:
            result = run.wait_for_result(time.time() + self.options.timeout_s)
        if "error" in result:
            self.service.close_abandoned_connections()
        if "rows" in result:
            with contextlib.closing(sqlite3.connect(self.options.source_path)) as source:
                rows = source.execute(database.LIST_JOBS, (technician_id,)).fetchall()
            if result["rows"] != database.select_constant_columns(rows):
                raise RuntimeError(f"{self.service.system} listed other jobs than plain SQLite")
        return WakeResult(
            case=self.case.get_name(),
            system=self.service.system,
            variant=self.case.variant,
            ack_s=round(result.get("ack_s", float("inf")), 3),
            bytes_down=result.get("bytes_down"),
            error=result.get("error", ""),
        )
