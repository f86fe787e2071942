"""The Python counterpart of crates/cli/examples/client_timings.rs."""

import statistics
import time
from collections.abc import Callable

import lazypage

LIST_JOBS = "SELECT id, status, note FROM job WHERE technician_id = ?"
SCAN_JOBS = "SELECT count(*), sum(length(note)) FROM job"


def measure_median_ms(count: int, run: Callable[[int], object]) -> float:
    durations = []
    for index in range(count):
        started_at = time.perf_counter()
        run(index)
        durations.append(time.perf_counter() - started_at)
    return statistics.median(durations) * 1e3


def main() -> None:
    client = lazypage.Client()
    connection = lazypage.Connection(client.open_replica("timings", "timings-queries"))
    connection.sync()

    def list_jobs(technician_id: int) -> None:
        assert len(connection.execute(LIST_JOBS, (technician_id,)).fetchall()) == 8

    def commit_update(_index: int) -> None:
        connection.execute("UPDATE job SET status = hex(randomblob(4)) WHERE id = 0")
        connection.commit()

    def scan_jobs(index: int) -> None:
        with client.open_replica("timings", f"timings-scan{index}") as replica:
            assert replica.query(SCAN_JOBS).rows == [(310_000, 86_800_000)]

    cold_query_ms = measure_median_ms(200, lambda index: list_jobs(index * 190))
    warm_query_us = measure_median_ms(50_000, lambda _: list_jobs(0)) * 1e3
    connection.rollback()
    commit_ms = measure_median_ms(200, commit_update)
    cold_scan_ms, warm_scan_ms = measure_median_ms(3, scan_jobs), measure_median_ms(3, scan_jobs)
    print(
        f"python {cold_query_ms:.2f} {warm_query_us:.1f} {commit_ms:.2f} "
        f"{cold_scan_ms:.0f} {warm_scan_ms:.0f}"
    )


if __name__ == "__main__":
    main()
