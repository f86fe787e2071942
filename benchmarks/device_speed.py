#!/usr/bin/env python3
"""Times the opening of a replica and one-row writes through each library interface, on loopback.

The interpreter must have the `lazypage` wheel and SQLAlchemy, and be able to load SQLite
extensions. The baseline is plain SQLite in WAL mode with `synchronous = FULL`.
"""

import argparse
import contextlib
import dataclasses
import itertools
import os
import random
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import sqlalchemy

import lazypage

POINT_READ = "SELECT status, note FROM job WHERE id = ?"
UPDATE = "UPDATE job SET status = ? WHERE id = ?"
SERIES = "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {})"
BULK_INSERT = f"{SERIES.format(10_000)} INSERT INTO reading(value) SELECT n FROM series"
PLAIN_PRAGMAS = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON"
INTERFACES = ("replica", "dbapi", "sqlalchemy", "extension")
ROUND_COUNT, WRITES_PER_ROUND, OPENING_COUNT = 7, 100, 21


@dataclasses.dataclass
class Database:
    """An open database. `run_sql` runs one statement as a transaction, and returns its rows."""

    run_sql: Callable[[str, tuple[Any, ...]], list[Any]]
    close: Callable[[], object]


def wrap_connection(connection: Any) -> Database:
    return Database(lambda sql, row: connection.execute(sql, row).fetchall(), connection.close)


def wrap_engine(engine: sqlalchemy.Engine) -> Database:
    def run_sql(sql: str, parameters: tuple[Any, ...]) -> list[Any]:
        with engine.begin() as connection:
            result = connection.exec_driver_sql(sql, parameters)
            return list(result) if result.returns_rows else []

    return Database(run_sql, engine.dispose)


def open_plain_file(interface: str, path: Path) -> Database:
    def connect_file() -> sqlite3.Connection:
        connection = sqlite3.connect(path, isolation_level=None)
        connection.executescript(PLAIN_PRAGMAS)
        return connection

    if interface == "sqlalchemy":
        return wrap_engine(sqlalchemy.create_engine(f"sqlite:///{path}", creator=connect_file))
    return wrap_connection(connect_file())


def load_extension(path: Path) -> None:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(str(path))


class Benchmark:
    """One volume with `row_count` jobs, a replica that has all its pages, and a plain copy."""

    def __init__(self, directory: Path, row_count: int, interface: str) -> None:
        self.row_count, self.interface = row_count, interface
        self.volume = f"{interface}-{row_count}"
        self.plain_path, self.path = directory / f"{self.volume}.db", directory / self.volume
        self.random, self.counter = random.Random(1), itertools.count()
        with contextlib.closing(sqlite3.connect(self.plain_path)) as connection:
            connection.executescript(f"""
                CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
                CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT REFERENCES customer,
                    technician_id INT, status TEXT, priority INT, note TEXT);
                CREATE TABLE reading(id INTEGER PRIMARY KEY, value REAL);
                {SERIES.format(row_count // 10)}
                INSERT INTO customer SELECT n, 'customer ' || n FROM series;
                {SERIES.format(row_count)}
                INSERT INTO job SELECT n, 1 + n * 7919 % {row_count // 10}, n % {row_count // 20},
                    'open', n * 31 % 1000, hex(randomblob(80)) FROM series;
                CREATE INDEX job_by_technician ON job(technician_id);""")
        self.client = lazypage.Client()
        self.client.import_file(self.plain_path, self.volume)
        self.refresh_replica()

    def refresh_replica(self) -> None:
        """Uploads the outbox, and makes every page resident."""
        with self.client.open_replica(self.volume, self.path) as replica:
            assert not replica.sync().conflicts
            replica.download_volume()

    def open_replica(self, is_offline: bool) -> Database:
        if self.interface == "replica":
            replica = self.client.open_replica(self.volume, self.path)
            replica.set_offline(is_offline)

            def run_sql(sql: str, parameters: tuple[Any, ...]) -> list[Any]:
                run_statement = replica.query if sql is POINT_READ else replica.execute
                return run_statement(sql, parameters).rows or []

            return Database(run_sql, replica.close)
        if self.interface == "dbapi":
            return wrap_connection(
                lazypage.connect(self.volume, self.path, offline=is_offline, isolation_level=None)
            )
        options = f"replica={self.path}&offline={int(is_offline)}"
        if self.interface == "sqlalchemy":
            url = f"sqlite+lazypage:///{self.volume}?{options}"
            return wrap_engine(sqlalchemy.create_engine(url))
        uri = f"file:{self.volume}?vfs=lazypage&{options}"
        connection = sqlite3.connect(uri, uri=True, isolation_level=None)
        connection.execute("PRAGMA foreign_keys = ON")
        return wrap_connection(connection)

    def update_rows(self, database: Database, write_count: int) -> None:
        for _ in range(write_count):
            job_id = self.random.randrange(self.row_count) + 1
            database.run_sql(UPDATE, (f"status {next(self.counter)}", job_id))

    def print_result(self, name: str, result: str) -> None:
        print(f"{self.interface:10} {self.row_count:9,} rows  {name:28} {result}", flush=True)

    def time_opening(self, name: str) -> None:
        """Prints the wall time and the CPU time of an opening with its first read."""
        wall_times, cpu_times = [], []
        for _ in range(OPENING_COUNT):
            wall_start, cpu_start = time.perf_counter(), time.process_time()
            database = self.open_replica(is_offline=True)
            assert database.run_sql(POINT_READ, (self.random.randrange(self.row_count) + 1,))
            wall_times.append(1000 * (time.perf_counter() - wall_start))
            cpu_times.append(1000 * (time.process_time() - cpu_start))
            database.close()
        wall_time, cpu_time = statistics.median(wall_times), statistics.median(cpu_times)
        result = f"{wall_time:6.2f} ms (worst {max(wall_times):.2f}), CPU {cpu_time:.2f} ms"
        self.print_result(f"open, {name}", result)

    def time_openings(self, queued_counts: list[int]) -> None:
        self.time_opening("empty outbox")
        for previous_count, write_count in itertools.pairwise((0, *queued_counts)):
            with contextlib.closing(self.open_replica(is_offline=True)) as database:
                self.update_rows(database, write_count - previous_count)
            self.time_opening(f"{write_count:,} queued writes")
        self.refresh_replica()
        with contextlib.closing(self.open_replica(is_offline=True)) as database:
            for _ in range(6):
                database.run_sql(BULK_INSERT, ())
        self.time_opening("6 queued bulk writes")
        self.refresh_replica()

    def time_writes(self) -> None:
        """Prints the CPU time of a write, in rounds that alternate with those of plain SQLite."""
        for name, is_offline in (("queued write", True), ("committed write", False)):
            databases = (
                self.open_replica(is_offline),
                open_plain_file(self.interface, self.plain_path),
            )
            samples: tuple[list[float], list[float]] = ([], [])
            for _, index in itertools.product(range(ROUND_COUNT), range(2)):
                cpu_start = time.process_time()
                self.update_rows(databases[index], WRITES_PER_ROUND)
                samples[index].append(1000 * (time.process_time() - cpu_start) / WRITES_PER_ROUND)
            for database in databases:
                database.close()
            own_time, plain_time = map(statistics.median, samples)
            ratio = own_time / plain_time
            self.print_result(name, f"{ratio:6.1f} times: {own_time:.3f} ms, {plain_time:.3f} ms")
            self.refresh_replica()


def time_other_databases(extension_path: Path) -> None:
    """Compares in-memory databases that were opened before and after the extension was loaded."""
    connections = [sqlite3.connect(":memory:", isolation_level=None)]
    load_extension(extension_path)
    connections.append(sqlite3.connect(":memory:", isolation_level=None))
    rows = [("open", job_id) for job_id in range(1, 5_001)]
    operations: dict[str, Callable[[sqlite3.Connection], object]] = {
        "point read": lambda other: [other.execute(POINT_READ, row[1:]).fetchall() for row in rows],
        "executemany": lambda other: other.executemany(UPDATE, rows),
    }
    for connection in connections:
        connection.executescript(f"""
            CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, note TEXT);
            {SERIES.format(len(rows))} INSERT INTO job SELECT n, '', 'note' FROM series""")
    for name, run_operation in operations.items():
        ratios = []
        for _ in range(101):
            times = [time.process_time()]
            for connection in connections:
                run_operation(connection)
                times.append(time.process_time())
            ratios.append((times[2] - times[1]) / (times[1] - times[0]))
        print(f"another database, {name}: {statistics.median(ratios):.3f} times", flush=True)


@contextlib.contextmanager
def run_cluster(executable: Path) -> Iterator[Path]:
    """Yields a temporary directory, while $LAZYPAGE_CONFIG names a new cluster."""
    with tempfile.TemporaryDirectory() as directory:
        command, flags = [str(executable), "cluster"], ["--data-dir", f"{directory}/cluster"]
        subprocess.run([*command, "up", "--detach", *flags], check=True, stdout=sys.stderr)
        os.environ["LAZYPAGE_CONFIG"] = f"{directory}/cluster/client.toml"
        try:
            yield Path(directory)
        finally:
            subprocess.run([*command, "down", *flags], check=True, stdout=sys.stderr)


def run_main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=Path("target/release"))
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=INTERFACES)
    parser.add_argument("--row-counts", nargs="+", type=int, default=[1_000, 500_000])
    parser.add_argument("--queued-counts", nargs="+", type=int, default=[100, 2_000])
    arguments = parser.parse_args()
    time_other_databases(arguments.binary_directory / "liblazypage_sqlite.so")
    with run_cluster(arguments.binary_directory / "lazypage") as directory:
        for row_count, interface in itertools.product(arguments.row_counts, arguments.interfaces):
            benchmark = Benchmark(directory, row_count, interface)
            benchmark.time_writes()
            benchmark.time_openings(sorted(arguments.queued_counts))


if __name__ == "__main__":
    run_main()
