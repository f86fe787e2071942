"""The connections of one process share a replica, but not their snapshots or options."""

import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pytest
import sqlalchemy

import lazypage

ACCOUNT_COUNT = 4
SCHEMA = """
    CREATE TABLE account (id INTEGER PRIMARY KEY, balance);
    INSERT INTO account VALUES (0, 100), (1, 100), (2, 100), (3, 100)"""
READ_BALANCE = "SELECT balance FROM account WHERE id = ?"
TRANSFER = "UPDATE account SET balance = balance + (id = ?) - (id = ?)"


@pytest.fixture
def volume(create_volume: Callable[[str], str]) -> str:
    return create_volume(SCHEMA)


@pytest.mark.parametrize("seed", range(3))
def test_generated_transactions_read_one_snapshot(volume: str, seed: int) -> None:
    generator = random.Random(seed)
    engine = sqlalchemy.create_engine(f"sqlite+lazypage:///{volume}?replica=web")
    orm_connection = engine.raw_connection()
    dbapi_connection = lazypage.connect(volume, "web", auto_sync=True)
    dbapi_connection.autocommit = False
    writer = lazypage.connect(volume, "web", isolation_level=None, auto_sync=True)
    balances, client = [100] * ACCOUNT_COUNT, lazypage.Client()
    snapshots: dict[object, list[int]] = {}
    for _ in range(150):
        reader: Any = generator.choice([orm_connection, dbapi_connection])
        action = generator.choice(["read"] * 4 + ["end", "strict", "checked", "remote"])
        first_id, second_id = generator.sample(range(ACCOUNT_COUNT), 2)
        if action == "read":
            cursor = reader.cursor()
            cursor.execute(READ_BALANCE, (first_id,))
            expected_balance = snapshots.setdefault(reader, list(balances))[first_id]
            assert cursor.fetchall() == [(expected_balance,)]
        elif action == "end":
            generator.choice([reader.commit, reader.rollback])()
            snapshots.pop(reader, None)
        else:
            if action == "remote":
                client.execute_remote(volume, TRANSFER, (first_id, second_id))
            else:
                writer.mode = "strict" if action == "strict" else "checked"
                writer.execute(TRANSFER, (first_id, second_id))
            balances[first_id] += 1
            balances[second_id] -= 1
    for connection in (orm_connection, dbapi_connection, writer):
        connection.close()
    engine.dispose()


def test_own_sync_moves_the_snapshot_and_keeps_the_earlier_read(volume: str) -> None:
    with closing(lazypage.connect(volume, "web")) as connection:
        connection.autocommit = False
        assert connection.execute(READ_BALANCE, (0,)).fetchall() == [(100,)]
        lazypage.Client().execute_remote(volume, TRANSFER, (0, 1))
        connection.sync()
        assert connection.execute(READ_BALANCE, (0,)).fetchall() == [(101,)]
        with pytest.raises(lazypage.ConflictError):
            connection.execute(TRANSFER, (0, 1))


@pytest.mark.parametrize("max_staleness", [0, 1e-9])
def test_max_staleness_implies_a_sync(volume: str, max_staleness: float) -> None:
    with closing(lazypage.connect(volume, "web", max_staleness=max_staleness)) as connection:
        lazypage.Client().execute_remote(volume, TRANSFER, (0, 1))
        assert connection.execute(READ_BALANCE, (0,)).fetchall() == [(101,)]


def test_a_later_connection_refreshes_the_token_itself(volume: str) -> None:
    def create_token(lifetime: str) -> str:
        flags = ["--volume", volume, "--access", "read", "--expires", lifetime]
        return subprocess.check_output(["lazypage", "token", "create", *flags], text=True).strip()

    token = create_token("1s")
    with closing(lazypage.connect(volume, "web", token=token, offline=True)) as first:
        second = lazypage.connect(
            volume, "web", token=token, offline=True, refresh_token=lambda: create_token("1h")
        )
        first.replica.set_offline(False)
        deadline = time.monotonic() + 120
        with pytest.raises(lazypage.PermissionDeniedError, match="expired"):
            while time.monotonic() < deadline:
                first.sync()
                time.sleep(0.1)
        second.sync()
        assert second.execute(READ_BALANCE, (0,)).fetchall() == [(100,)]
        second.close()


def test_a_later_connection_waits_for_a_writer_for_its_own_timeout(volume: str) -> None:
    with closing(lazypage.connect(volume, "web", timeout=3600)) as first:
        # The second `connect` then skips its sync, which could exceed its timeout.
        first.replica.set_offline(True)
        with closing(lazypage.connect(volume, "web", timeout=0.1)) as second:
            first.replica.set_offline(False)
            first.execute(TRANSFER, (0, 1))
            with ThreadPoolExecutor(1) as executor:
                future = executor.submit(second.execute, TRANSFER, (2, 3))
                try:
                    assert isinstance(future.exception(60), lazypage.UnavailableError)
                finally:
                    first.rollback()
