"""Fixtures for the tests, which run under bindings/conformance/with-cluster."""

import sqlite3
import uuid
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

import lazypage


@pytest.fixture
def create_volume(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Callable[[str], str]:
    """Enters a temporary directory. The function imports the result of SQL as a new volume."""
    monkeypatch.chdir(tmp_path)

    def import_sql(sql: str) -> str:
        name = str(uuid.uuid4())
        with closing(sqlite3.connect(f"{name}.db")) as source:
            source.executescript(f"{sql}; VACUUM")
        assert lazypage.Client().import_file(f"{name}.db", name) == 1
        return name

    return import_sql


@pytest.fixture
def read_committed_rows() -> Callable[[str, str], list[tuple[object, ...]]]:
    """The function runs a query in plain SQLite, on an export that passes the integrity check."""

    def query_export(volume: str, sql: str) -> list[tuple[object, ...]]:
        lazypage.Client().export_file(volume, path := f"{uuid.uuid4()}.db")
        with closing(sqlite3.connect(path)) as exported:
            assert exported.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            return exported.execute(sql).fetchall()

    return query_export
