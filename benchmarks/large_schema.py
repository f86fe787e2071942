#!/usr/bin/python3
"""Prints the CPU time of a one-row commit through the SQLite extension, on 5 and on 1,000 tables.

Run it from the project's root after `cargo build --release`. It needs Linux, and a Python whose
`sqlite3` can load extensions. Each table has 12 columns, a foreign key and two indexes.
"""

import argparse
import contextlib
import json
import os
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

TABLE_COUNTS = (5, 1000)
WARMUP_COMMIT_COUNT = 30


def build_schema(table_count: int) -> str:
    columns = ", ".join(f"column_{index} TEXT" for index in range(10))
    tables = "".join(
        f"""CREATE TABLE table_{index}(
            id INTEGER PRIMARY KEY, parent_id REFERENCES table_{max(index - 1, 0)}, {columns});
        CREATE INDEX by_parent_{index} ON table_{index}(parent_id);
        CREATE INDEX by_column_{index} ON table_{index}(column_9);"""
        for index in range(table_count)
    )
    return f"BEGIN; {tables} INSERT INTO table_0(id) VALUES (1); COMMIT"


def read_cpu_seconds(pid: int) -> float:
    """Returns the CPU time of the threads of `pid` and of its descendants."""
    seconds = 0.0
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            seconds += int((task / "schedstat").read_text().split()[0]) / 1e9
            seconds += sum(
                read_cpu_seconds(int(child)) for child in (task / "children").read_text().split()
            )
    return seconds


def measure_commits(connection: sqlite3.Connection, node_pids: list[int], commit_count: int) -> str:
    def read_times() -> tuple[float, float]:
        return time.process_time(), sum(map(read_cpu_seconds, node_pids))

    initial_times = read_times()
    for _ in range(commit_count):
        connection.execute("UPDATE table_0 SET column_0 = ? WHERE id = 1", [os.urandom(8).hex()])
    device_ms, node_ms = (
        1000 * (end - start) / commit_count
        for start, end in zip(initial_times, read_times(), strict=True)
    )
    return f"device {device_ms:.2f} + nodes {node_ms:.2f} = {device_ms + node_ms:.2f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--base-port", default="27400")
    parser.add_argument("--commit-count", type=int, default=150)
    parser.add_argument("--foreign-keys", choices=["on", "off"], default="on")
    arguments = parser.parse_args()

    def run_lazypage(*parts: object) -> Any:
        command = [arguments.binary_directory / "lazypage", *map(str, parts), "--json"]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster_flags = ("--data-dir", directory / "cluster")
        run_lazypage(
            "cluster", "up", "--detach", "--base-port", arguments.base_port, *cluster_flags
        )
        stack.callback(run_lazypage, "cluster", "down", *cluster_flags)
        os.environ["LAZYPAGE_CONFIG"] = str(directory / "cluster/client.toml")
        processes = run_lazypage("cluster", "status", *cluster_flags)["processes"]
        node_pids = [process["pid"] for process in processes if process["role"] == "node"]
        loader = sqlite3.connect(":memory:")
        loader.enable_load_extension(True)
        loader.load_extension(str(arguments.binary_directory.resolve() / "liblazypage_sqlite.so"))
        connections = {}
        for table_count in TABLE_COUNTS:
            volume = f"tables-{table_count}"
            with contextlib.closing(sqlite3.connect(directory / f"{volume}.db")) as plain:
                plain.executescript(build_schema(table_count))
            run_lazypage("import", directory / f"{volume}.db", volume)
            uri = f"file:{volume}?vfs=lazypage&replica={directory / volume}"
            connection = stack.enter_context(
                contextlib.closing(sqlite3.connect(uri, uri=True, isolation_level=None))
            )
            connection.execute(f"PRAGMA foreign_keys = {arguments.foreign_keys}")
            measure_commits(connection, node_pids, WARMUP_COMMIT_COUNT)
            connections[table_count] = connection
        for _ in range(3):
            for table_count, connection in connections.items():
                result = measure_commits(connection, node_pids, arguments.commit_count)
                print(f"{table_count} tables: {result}")


if __name__ == "__main__":
    main()
