"""Runs the wake cycle and the hot database on lazypage and its peers. Start it with `run`."""

import argparse
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import TypeVar

import database
import hot_case
import s3
from link import SERVER_ADDRESS
from processes import is_interrupted
from results import HotResult, WakeResult, print_hot_table, print_wake_table, write_csv
from servers import SERVICE_TYPES, Service
from wake_case import WakeCase, WakeMeasurement, WakeOptions, list_cases

Result = TypeVar("Result")


class Comparison:
    def __init__(self, options: argparse.Namespace, directory: pathlib.Path) -> None:
        self.options, self.directory = options, directory
        self.service_types = [it for it in SERVICE_TYPES if it.system in options.systems]
        self.start_time = time.monotonic()
        self.failures: list[str] = []

    def log_progress(self, message: object) -> None:
        print(f"{time.monotonic() - self.start_time:5.0f} s  {message}", file=sys.stderr)

    def collect_results(self, system: str, results: Iterable[Result]) -> list[Result]:
        """Runs a measurement. Its failure is recorded, and does not stop the others."""
        collected = []
        try:
            for result in results:
                self.log_progress(result)
                collected.append(result)
        except Exception as error:
            self.failures.append(f"{system} failed: {error!r}")
            self.log_progress(self.failures[-1])
        return collected

    def compare_wakes(self) -> list[WakeResult]:
        """Runs all cases at the same time, since each has one device and waits for its link."""
        wake_options = WakeOptions(
            source_path=self.directory / "wake.db",
            row_count=self.options.row_count,
            repeat_count=self.options.repeats,
            timeout_s=self.options.timeout,
        )
        database.create_database(wake_options.source_path, wake_options.row_count)

        def measure_case(stack: ExitStack, service: Service, case: WakeCase) -> list[WakeResult]:
            with stack:
                measurement = WakeMeasurement(wake_options, service, case)
                return self.collect_results(service.system, measurement.measure_wakes())

        with ExitStack() as all_services:
            # The imports finish before the first wake, which they would slow down.
            jobs = []
            for service_type in self.service_types:
                for case in list_cases(service_type, self.options.far_behind):
                    stack = all_services.enter_context(ExitStack())
                    service = service_type(stack, self.directory, wake_options.source_path)
                    jobs.append((stack, service, case))
            with ThreadPoolExecutor(len(jobs)) as pool:
                futures = [pool.submit(measure_case, *job) for job in jobs]
        return [result for future in futures for result in future.result()]

    def compare_hot_databases(self) -> list[HotResult]:
        """Runs one system at a time, since its writers need the machine's cores and memory."""
        hot_options = hot_case.HotOptions(self.options.writers, self.options.hot_seconds)
        source_path = self.directory / "hot.db"
        database.create_database(source_path, hot_case.ROW_COUNT)

        def measure_system(service_type: type[Service]) -> Iterator[HotResult]:
            with ExitStack() as stack:
                service = service_type(stack, self.directory, source_path)
                yield hot_case.measure_hot_database(hot_options, service)

        return [
            result
            for service_type in self.service_types
            for result in self.collect_results(service_type.system, measure_system(service_type))
        ]


def parse_options() -> argparse.Namespace:
    systems = [service_type.system for service_type in SERVICE_TYPES]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--cases", nargs="+", choices=["wake", "hot"], default=["wake", "hot"])
    parser.add_argument("--row-count", type=int, default=70_000, help="1,500 bytes each")
    parser.add_argument("--far-behind", type=int, default=10_000, help="commits in the last case")
    parser.add_argument("--repeats", type=int, choices=range(1, 6), default=5)
    parser.add_argument("--timeout", type=float, default=90, help="seconds per wake")
    parser.add_argument("--writers", type=int, default=300, help="two processes each")
    parser.add_argument("--hot-seconds", type=float, default=30)
    parser.add_argument("--work-dir", help="where to keep about 5 GB of data during the run")
    parser.add_argument(
        "--output-dir",
        type=pathlib.Path,
        default=pathlib.Path(__file__).parents[1] / "results",
        help="receives peers-wake.csv and peers-hot.csv (default: benchmarks/results)",
    )
    options = parser.parse_args()
    if not 1 <= options.writers <= hot_case.MAX_WRITER_COUNT:
        parser.error(f"--writers must be from 1 to {hot_case.MAX_WRITER_COUNT}")
    return options


def configure_namespace() -> None:
    if subprocess.check_output(["ip", "-oneline", "link", "show", "up"]).strip():
        sys.exit("compare.py needs an empty network namespace; start it with `run`")
    commands = f"link set lo up\naddress add {SERVER_ADDRESS}/32 dev lo\n"
    subprocess.run(["ip", "-batch", "-"], input=commands.encode(), check=True)
    for name in list(os.environ):
        if name.startswith(("AWS_", "LAZYPAGE_")) or name.lower().endswith("_proxy"):
            del os.environ[name]
    os.environ.update(s3.ENVIRONMENT)


def main() -> None:
    options = parse_options()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: is_interrupted.set())
    configure_namespace()
    options.output_dir.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        temporary_directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.work_dir))
        comparison = Comparison(options, pathlib.Path(temporary_directory).resolve())
        s3.start_s3(stack, comparison.directory)
        wake_results = comparison.compare_wakes() if "wake" in options.cases else []
        hot_results = comparison.compare_hot_databases() if "hot" in options.cases else []
    if wake_results:
        write_csv(options.output_dir / "peers-wake.csv", wake_results)
        print_wake_table(wake_results)
    if hot_results:
        write_csv(options.output_dir / "peers-hot.csv", hot_results)
        print_hot_table(hot_results)
    if comparison.failures:
        sys.exit("\n".join(["the results are incomplete:", *comparison.failures]))


if __name__ == "__main__":
    main()
