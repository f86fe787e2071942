"""A temporary cluster, and connections to it through the extension."""

import atexit
import functools
import json
import os
import sqlite3
import subprocess
import tempfile
from pathlib import Path
from typing import Any

BUILD_DIRECTORY = Path(os.environ["LAZYPAGE_BUILD_DIRECTORY"])
EXTENSION = BUILD_DIRECTORY / "liblazypage_sqlite.so"
JOBS_SQL = """
    CREATE TABLE job (id INTEGER PRIMARY KEY, counter INTEGER, note TEXT);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
    INSERT INTO job SELECT n, 0, hex(randomblob(140)) FROM series;
"""


def run_lazypage(*arguments: object) -> Any:
    """Runs a command with --json, and returns its output, which for a failure has `error`."""
    command = [str(BUILD_DIRECTORY / "lazypage"), *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)


@functools.cache
def start_cluster() -> Path:
    """Starts the cluster once, sets LAZYPAGE_CONFIG, and returns a temporary directory."""
    temporary_directory = tempfile.TemporaryDirectory()
    atexit.register(temporary_directory.cleanup)
    directory = Path(temporary_directory.name)
    atexit.register(run_lazypage, "cluster", "down", "--data-dir", directory / "cluster")
    result = run_lazypage("cluster", "up", "--data-dir", directory / "cluster", "--detach")
    assert "error" not in result, result
    os.environ["LAZYPAGE_CONFIG"] = str(directory / "cluster" / "client.toml")
    return directory


@functools.cache
def load_extension() -> sqlite3.Connection:
    """Returns the in-memory connection that loaded the extension."""
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(str(EXTENSION))
    return loader


class Volume:
    """An imported volume, by default of 20,000 jobs. `plain` is the file that it came from."""

    def __init__(self, name: str, sql: str = JOBS_SQL) -> None:
        self.name = name
        self.directory = start_cluster() / name
        self.directory.mkdir()
        self.plain = sqlite3.connect(self.directory / "plain.db", isolation_level=None)
        self.plain.executescript(sql)
        assert run_lazypage("import", self.directory / "plain.db", name)["lsn"] == 1

    def build_uri(self, replica: str, parameters: str = "") -> str:
        return f"file:{self.name}?vfs=lazypage&replica={self.directory / replica}{parameters}"

    def connect(self, replica: str, parameters: str = "") -> sqlite3.Connection:
        load_extension()
        return sqlite3.connect(self.build_uri(replica, parameters), uri=True, isolation_level=None)

    def run_sql(self, sql: str, replica: str = "command-line") -> Any:
        return run_lazypage("sql", self.name, sql, "--replica", self.directory / replica)


def query_value(connection: sqlite3.Connection, sql: str, *parameters: object) -> Any:
    return connection.execute(sql, parameters).fetchall()[0][0]


def call_function(connection: sqlite3.Connection, name: str, *arguments: object) -> Any:
    """Calls lazypage_NAME, and parses its result."""
    placeholders = ", ".join("?" * len(arguments))
    return json.loads(
        query_value(connection, f"SELECT lazypage_{name}({placeholders})", *arguments)
    )
