"""The hot database: each writer changes its own job, logs an event and decrements one count."""

import contextlib
import dataclasses
import time
from concurrent.futures import ThreadPoolExecutor

from processes import check_interruption
from results import HotResult
from servers import DeviceRun, Service
from wake_case import EVENT_NUMBERS_PER_RUN

ROW_COUNT = 8000
JOB_ID_SPACING = 10
MAX_WRITER_COUNT = ROW_COUNT // JOB_ID_SPACING
SETUP_THREAD_COUNT = 8
OPEN_TIMEOUT_S, WARM_UP_S, DRAIN_TIMEOUT_S = 120, 10, 30


@dataclasses.dataclass(frozen=True)
class HotOptions:
    writer_count: int
    window_s: float


def wait_until_open(runs: list[DeviceRun]) -> None:
    """Waits until each writer has opened its database or failed."""
    deadline = time.time() + OPEN_TIMEOUT_S
    for run in runs:
        while not run.read_result().keys() & {"is_open", "error"}:
            if time.time() > deadline:
                raise TimeoutError(f"{run.log_path.stem} did not open within {OPEN_TIMEOUT_S} s")
            check_interruption()
            time.sleep(0.2)


def measure_hot_database(options: HotOptions, service: Service) -> HotResult:
    variant = service.hot_variant
    devices = [f"writer{index}" for index in range(options.writer_count)]

    def download_database(device: str) -> None:
        service.run_setup(device, variant, "list_jobs", technician_id=1)

    with ThreadPoolExecutor(SETUP_THREAD_COUNT) as pool:
        list(pool.map(download_database, devices))

    start_path = service.directory / "start"
    with contextlib.ExitStack() as stack:
        runs = [
            stack.enter_context(
                service.start_device(
                    device,
                    variant,
                    "run_hot_writer",
                    has_link=True,
                    job_id=ROW_COUNT - JOB_ID_SPACING * index,
                    event_number=EVENT_NUMBERS_PER_RUN * index,
                    start_path=str(start_path),
                    duration_s=WARM_UP_S + options.window_s,
                )
            )
            for index, device in enumerate(devices)
        ]
        wait_until_open(runs)
        start_path.touch()
        window_start = start_path.stat().st_mtime + WARM_UP_S
        window_end = window_start + options.window_s
        results = [run.wait_for_result(window_end + DRAIN_TIMEOUT_S) for run in runs]

    service.close_abandoned_connections()
    ack_times = [result.get("ack_times", []) for result in results]
    counts = [sum(window_start <= it < window_end for it in times) for times in ack_times]
    errors = [result["error"] for result in results if "error" in result]
    stored = service.run_setup("audit", variant, "count_writes")
    return HotResult(
        system=service.system,
        variant=variant,
        writer_count=options.writer_count,
        commits_per_s=round(sum(counts) / options.window_s, 2),
        starved_writer_count=counts.count(0),
        failed_writer_count=len(errors),
        acknowledged_count=sum(map(len, ack_times)),
        event_count=stored["event_count"],
        decrement_count=stored["decrement_count"],
        most_common_error=max(errors, key=errors.count, default=""),
    )
