#!/usr/bin/env python3
"""Holds connections to many volumes in one process, under a limit on descriptors.

Usage: many_volumes.py [VOLUME_COUNT [DESCRIPTOR_LIMIT]]

It needs the `lazypage` package, and an admin configuration in LAZYPAGE_CONFIG. It leaves its
volumes in that cluster. Linux only.
"""

import os
import resource
import sqlite3
import sys
import tempfile
import time
import uuid
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import lazypage

READ_OWNER = "SELECT name FROM owner"


def import_volumes(directory: Path, volume_count: int) -> list[str]:
    with closing(sqlite3.connect(directory / "template.db")) as template:
        template.executescript("CREATE TABLE owner (name); INSERT INTO owner VALUES ('')")
    client, prefix = lazypage.Client(), uuid.uuid4().hex[:8]
    volumes = [f"{prefix}-{index}" for index in range(volume_count)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda it: client.import_file(directory / "template.db", it), volumes))
    return volumes


def measure_reads(label: str, connections: Sequence[tuple[str, lazypage.Connection]]) -> None:
    start_cpu_seconds = time.process_time()
    for volume, connection in connections:
        assert connection.execute(READ_OWNER).fetchall() == [(volume,)]
        connection.commit()
    cpu_us = (time.process_time() - start_cpu_seconds) * 1e6 / len(connections)
    print(f"{label}: {cpu_us:.0f} µs of CPU time per read")


def run_benchmark(directory: Path, volume_count: int = 2000, descriptor_limit: int = 1024) -> None:
    volumes = import_volumes(directory, volume_count)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    def connect_volume(volume: str) -> tuple[str, lazypage.Connection]:
        connection = lazypage.connect(volume, replica_root=directory / "replicas", auto_sync=True)
        with connection:
            connection.execute("UPDATE owner SET name = ?", [volume])
        return volume, connection

    with ThreadPoolExecutor(8) as executor:
        connections = list(executor.map(connect_volume, volumes))
    measure_reads("closed replica", connections)
    measure_reads("open replica", connections[:1] * 1000)
    recent = lazypage.Connection(connections[0][1].replica, auto_sync=True, max_staleness=60)
    measure_reads("max_staleness", [(volumes[0], recent)] * 1000)
    peak_megabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    descriptor_count = len(os.listdir("/proc/self/fd"))
    print(f"{volume_count} connections: {descriptor_count} descriptors, {peak_megabytes} MiB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        run_benchmark(Path(temporary_directory), *map(int, sys.argv[1:]))
