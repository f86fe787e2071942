"""The extension's counterpart of crates/cli/examples/client_timings.rs, and the same warm queries
on a plain file. Runs on the cluster of bindings/conformance/time-clients."""

import sqlite3
import statistics
import time
from collections.abc import Callable

from support import load_extension, run_lazypage

LIST_JOBS = "SELECT id, status, note FROM job WHERE technician_id = ?"
SCAN_JOBS = "SELECT count(*), sum(length(note)) FROM job"
UPDATE_JOB = "UPDATE job SET status = hex(randomblob(4)) WHERE id = 0"


def measure_median_ms(count: int, run: Callable[[int], object]) -> float:
    durations = []
    for index in range(count):
        started_at = time.perf_counter()
        run(index)
        durations.append(time.perf_counter() - started_at)
    return statistics.median(durations) * 1e3


def connect_replica(directory: str) -> sqlite3.Connection:
    uri = f"file:timings?vfs=lazypage&replica={directory}"
    return sqlite3.connect(uri, uri=True, isolation_level=None)


def list_jobs(connection: sqlite3.Connection, technician_id: int) -> None:
    assert len(connection.execute(LIST_JOBS, (technician_id,)).fetchall()) == 8


def scan_jobs(connection: sqlite3.Connection) -> None:
    assert connection.execute(SCAN_JOBS).fetchall() == [(310_000, 86_800_000)]


def scan_replica(index: int) -> None:
    connection = connect_replica(f"timings-scan{index}")
    scan_jobs(connection)
    connection.close()


def measure_resident_queries(connection: sqlite3.Connection) -> str:
    """Times one repeated query, queries that miss SQLite's cache, and a scan."""
    scan_jobs(connection)
    measure_median_ms(38_750, lambda index: list_jobs(connection, index))
    repeated_us = measure_median_ms(50_000, lambda _: list_jobs(connection, 0)) * 1e3
    scattered_us = (
        measure_median_ms(50_000, lambda i: list_jobs(connection, i * 7919 % 38_750)) * 1e3
    )
    scan_ms = measure_median_ms(5, lambda _: scan_jobs(connection))
    return f"{repeated_us:.1f} us, {scattered_us:.1f} us, {scan_ms:.0f} ms"


def main() -> None:
    load_extension()
    connection = connect_replica("timings-queries")
    cold_query_ms = measure_median_ms(200, lambda index: list_jobs(connection, index * 190))
    warm_query_us = measure_median_ms(50_000, lambda _: list_jobs(connection, 0)) * 1e3
    commit_ms = measure_median_ms(200, lambda _: connection.execute(UPDATE_JOB))
    scans = [f"{measure_median_ms(3, scan_replica):.0f}" for _ in ["cold", "warm"]]
    print(f"extension {cold_query_ms:.2f} {warm_query_us:.1f} {commit_ms:.2f}", *scans)

    run_lazypage("export", "timings", "timings-plain.db")
    print("  repeated query, scattered queries and scan on resident pages:")
    print("  extension ", measure_resident_queries(connect_replica("timings-scan0")))
    print("  plain file", measure_resident_queries(sqlite3.connect("timings-plain.db")))


if __name__ == "__main__":
    main()
