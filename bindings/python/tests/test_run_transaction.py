"""Transactions that run again after another commit has come first."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import sqlalchemy
from sqlalchemy import orm

import lazypage
import lazypage.sqlalchemy

CreateVolume = Callable[[str], str]
ReadRows = Callable[[str, str], list[tuple[object, ...]]]
SCHEMA = """CREATE TABLE counter (id INTEGER PRIMARY KEY, value);
    INSERT INTO counter VALUES (1, 0), (2, 0)"""
READ_VALUES = "SELECT value FROM counter ORDER BY id"
MODES = ["strict", "checked"]


class Base(orm.DeclarativeBase):
    pass


class Counter(Base):
    __tablename__ = "counter"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    value: orm.Mapped[int]


def increment_counter(connection: lazypage.Connection) -> int:
    [(value,)] = connection.execute("SELECT value FROM counter WHERE id = 1").fetchall()
    connection.execute("UPDATE counter SET value = ? WHERE id = 1", (value + 1,))
    return int(value + 1)


def commit_from_other_device(volume: str, sql: str) -> None:
    with lazypage.Client().open_replica(volume, "other") as replica:
        replica.execute(sql, mode="script")


@pytest.mark.parametrize("mode", MODES)
def test_contended_increments_are_each_applied_once(
    create_volume: CreateVolume, read_committed_rows: ReadRows, mode: Any
) -> None:
    volume = create_volume(SCHEMA)

    def run_device(index: int) -> list[int]:
        isolation_level = None if index % 2 else ""
        connection = lazypage.connect(
            volume, f"device{index}", mode=mode, isolation_level=isolation_level
        )
        return [connection.run_transaction(increment_counter) for _ in range(5)]

    with ThreadPoolExecutor(6) as executor:
        values = [value for values in executor.map(run_device, range(6)) for value in values]
    assert sorted(values) == list(range(1, 31))
    assert read_committed_rows(volume, READ_VALUES) == [(30,), (0,)]


@pytest.mark.parametrize("mode", MODES)
def test_conflict_of_an_earlier_read_is_raised(
    create_volume: CreateVolume, read_committed_rows: ReadRows, mode: Any
) -> None:
    volume = create_volume(SCHEMA)
    connection = lazypage.connect(volume, "device", mode=mode)
    connection.execute("SELECT value FROM counter WHERE id = 2")
    commit_from_other_device(volume, "UPDATE counter SET value = 5 WHERE id = 2")
    with pytest.raises(lazypage.ConflictError):
        connection.run_transaction(increment_counter)
    assert connection.run_transaction(increment_counter) == 1
    assert read_committed_rows(volume, READ_VALUES) == [(1,), (5,)]


def test_exception_and_nested_call_roll_back(
    create_volume: CreateVolume, read_committed_rows: ReadRows
) -> None:
    volume = create_volume(SCHEMA)
    connection = lazypage.connect(volume, "device", isolation_level=None)
    with pytest.raises(ZeroDivisionError):
        connection.run_transaction(lambda connection: increment_counter(connection) / 0)
    with pytest.raises(lazypage.ProgrammingError, match="within a transaction"):
        connection.run_transaction(
            lambda connection: (
                increment_counter(connection) + connection.run_transaction(increment_counter)
            )
        )
    assert not connection.in_transaction
    assert read_committed_rows(volume, READ_VALUES) == [(0,), (0,)]


@pytest.mark.parametrize("mode", MODES)
def test_sqlalchemy_session_runs_again(
    create_volume: CreateVolume, read_committed_rows: ReadRows, mode: str
) -> None:
    volume = create_volume(SCHEMA)
    engine = sqlalchemy.create_engine(f"sqlite+lazypage:///{volume}?replica=device&mode={mode}")
    read_values: list[int] = []

    def double_counter(session: orm.Session) -> Counter:
        counter = session.get_one(Counter, 1)
        read_values.append(counter.value)
        if len(read_values) == 1:
            commit_from_other_device(volume, "UPDATE counter SET value = 5 WHERE id = 1")
        counter.value = 2 * counter.value + 1
        return counter

    assert lazypage.sqlalchemy.run_transaction(engine, double_counter).value == 11
    assert read_values == [0, 5]
    assert read_committed_rows(volume, READ_VALUES) == [(11,), (0,)]
