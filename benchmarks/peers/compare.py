"""Runs the wake cycle and the hot database on lazypage and its peers. Start it with `run`."""

import argparse
import contextlib
import itertools
import json
import math
import os
import pathlib
import signal
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import database
from link import SERVER_ADDRESS
from servers import S3_ENVIRONMENT, Service, start_s3

# Each variant gets servers of its own. A `full` copy is made before the measured wakes, and cannot
# be downloaded within a cold one.
VARIANTS = {
    "lazypage": ["script", "strict"],
    "graft": ["partial"],
    "turso": ["4k", "128k", "full"],
    "litestream": ["partial"],
}
HOT_VARIANTS = {"lazypage": "script", "graft": "full", "turso": "full", "litestream": "partial"}
HISTORY_VARIANTS = HOT_VARIANTS | {"litestream": "primary"}
HOT_ROW_COUNT = 8000
HOT_STARTUP_S, HOT_WARM_UP_S = 20, 10

event_numbers = itertools.count(0, 100_000)


def record_result(options, result):
    line = json.dumps(result)
    print(line, file=sys.stderr, flush=True)
    with open(options.output, "a") as output:
        output.write(line + "\n")
    return result


def measure_wakes(options, service, variant):
    """Measures cold devices, then devices that slept through 100 commits, then through more."""
    technician_ids = itertools.count(1)

    def build_arguments(technician_id):
        return {"technician_id": technician_id, "event_number": next(event_numbers)}

    def measure_case(case, technicians):
        runs = []
        for technician_id in technicians:
            arguments = build_arguments(technician_id)
            device = f"technician{technician_id}"
            service.compact_history()
            run = service.run_device(device, variant, "run_wake", arguments, options.timeout)
            if "rows" in run:
                with contextlib.closing(sqlite3.connect(options.source_path)) as source:
                    expected = source.execute(database.LIST_JOBS, (technician_id,)).fetchall()
                assert run.pop("rows") == [[row[0], row[5]] for row in expected], service.system
            runs.append(run)
            if not any("ack_s" in run for run in runs) and len(runs) == 2:
                break
        fields = {"case": case, "system": service.system, "variant": variant, "runs": runs}
        return record_result(options, fields)

    cold, near, far = (list(itertools.islice(technician_ids, options.repeats)) for _ in range(3))
    results = [] if variant == "full" else [measure_case("cold", cold)]
    for technician_id in far + near:
        arguments = build_arguments(technician_id)
        service.run_setup(f"technician{technician_id}", variant, "run_wake", **arguments)
    written_count = 0
    for behind_count, technicians in [(100, near), (options.far_behind, far)]:
        service.run_setup(
            "history",
            HISTORY_VARIANTS[service.system],
            "write_history",
            row_count=options.row_count,
            event_number=next(event_numbers),
            commit_count=behind_count - written_count,
        )
        written_count = behind_count
        results.append(measure_case(f"{behind_count} behind", technicians))
    return results


def measure_hot_database(options, service, variant):
    """Each writer changes its own job, logs an event, and decrements one shared stock count."""
    devices = [f"writer{index}" for index in range(options.writers)]
    for device in devices:
        service.run_setup(device, variant, "read_jobs", technician_id=1)
    start_time = time.time() + HOT_STARTUP_S
    window_start = start_time + HOT_WARM_UP_S
    end_time = window_start + options.hot_seconds

    def run_writer(index):
        arguments = {
            "job_id": HOT_ROW_COUNT - 10 * index,
            "event_number": next(event_numbers),
            "start_time": start_time,
            "end_time": end_time,
        }
        timeout_s = end_time - time.time() + 30
        return service.run_device(devices[index], variant, "run_hot_writer", arguments, timeout_s)

    with ThreadPoolExecutor(len(devices)) as pool:
        runs = list(pool.map(run_writer, range(len(devices))))
    ack_times = [run.get("ack_times", []) for run in runs]
    counts = [sum(window_start <= at < end_time for at in times) for times in ack_times]
    stored = service.run_device("audit", variant, "count_writes", {}, 120, has_link=False)
    result = {
        "case": "hot",
        "system": service.system,
        "variant": variant,
        "commits_per_s": sum(counts) / options.hot_seconds,
        "starved_writer_count": counts.count(0),
        "acknowledged_count": sum(map(len, ack_times)),
        "writer_errors": sorted({run["error"] for run in runs if "error" in run}),
    }
    return [record_result(options, result | stored)]


def print_tables(results):
    print("| Case | System | Variant | Wake to ack: median, worst | Finished | KB down |")
    print("| --- | --- | --- | --- | --- | --- |")
    wakes = [result for result in results if result["case"] != "hot"]
    for result in sorted(wakes, key=lambda result: (len(result["case"]), result["case"])):
        times = [run.get("ack_s", math.inf) for run in result["runs"]]
        sizes = [
            run["bytes_down"] for run in result["runs"] if "ack_s" in run and "bytes_down" in run
        ]
        print(
            f"| {result['case']} | {result['system']} | {result['variant']} "
            f"| {statistics.median(times):.2f} s, {max(times):.2f} s "
            f"| {sum(map(math.isfinite, times))} of {len(times)} "
            f"| {f'{statistics.median(sizes) / 1000:.0f}' if sizes else ''} |"
        )
    print("\n| Hot database | Commits/s | Starved writers | Acknowledged | Events | Decrements |")
    print("| --- | --- | --- | --- | --- | --- |")
    for result in results:
        if result["case"] == "hot":
            print(
                f"| {result['system']} | {result['commits_per_s']:.1f} "
                f"| {result['starved_writer_count']} | {result['acknowledged_count']} "
                f"| {result.get('event_count')} | {result.get('used_part_count')} |"
            )


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--cases", nargs="+", choices=["wake", "hot"], default=["wake", "hot"])
    parser.add_argument("--row-count", type=int, default=70_000, help="1,500 bytes each")
    parser.add_argument("--far-behind", type=int, default=10_000, help="commits in the last case")
    parser.add_argument("--repeats", type=int, choices=range(1, 6), default=5)
    parser.add_argument("--timeout", type=float, default=90, help="seconds per wake")
    parser.add_argument("--writers", type=int, default=30)
    parser.add_argument("--hot-seconds", type=float, default=30)
    parser.add_argument("--work-dir", help="where to keep the data during the run")
    parser.add_argument("--output", default="peers.jsonl", help="receives every run")
    return parser.parse_args()


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if subprocess.check_output(["ip", "-oneline", "link", "show", "up"]).strip():
        sys.exit("compare.py needs an empty network namespace; start it with `run`")
    commands = f"link set lo up\naddress add {SERVER_ADDRESS}/32 dev lo\n"
    subprocess.run(["ip", "-batch", "-"], input=commands.encode(), check=True)
    for name in list(os.environ):
        if name.startswith(("AWS_", "LAZYPAGE_")) or name.lower().endswith("_proxy"):
            del os.environ[name]
    os.environ.update(S3_ENVIRONMENT)

    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=options.work_dir))
        )
        options.source_path, hot_path = directory / "wake.db", directory / "hot.db"
        database.create_database(options.source_path, options.row_count)
        database.create_database(hot_path, HOT_ROW_COUNT)
        start_s3(stack, directory)
        jobs = []
        for system in options.systems:
            if "wake" in options.cases:
                jobs += [
                    (measure_wakes, system, it, options.source_path) for it in VARIANTS[system]
                ]
            if "hot" in options.cases:
                jobs.append((measure_hot_database, system, HOT_VARIANTS[system], hot_path))

        def run_job(index):
            measure, system, variant, path = jobs[index]
            try:
                with contextlib.ExitStack() as service_stack:
                    service = Service(service_stack, system, directory / f"{system}-{index}", path)
                    return measure(options, service, variant)
            except Exception as error:
                print(f"{system} {variant} failed: {error}", file=sys.stderr, flush=True)
                return None

        # The link dominates every measurement, so the systems can run at the same time.
        with ThreadPoolExecutor(len(jobs)) as pool:
            job_results = list(pool.map(run_job, range(len(jobs))))
    print_tables([result for results in job_results for result in results or []])
    if None in job_results:
        sys.exit("the tables lack the systems that failed")


if __name__ == "__main__":
    main()
