"""Live queries."""

import signal
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

import lazypage

SCHEMA = """CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT);
    INSERT INTO job VALUES (1, 'open'), (2, 'open')"""
READ_STATUS = "SELECT status FROM job WHERE id = ?"


@pytest.fixture
def volume(create_volume: Callable[[str], str]) -> str:
    return create_volume(SCHEMA)


def test_a_watch_yields_changed_rows_and_usable_tokens(volume: str) -> None:
    client = lazypage.Client()
    tablet, office = (client.open_replica(volume, name) for name in ("tablet", "office"))
    with tablet.watch(READ_STATUS, (1,)) as watch:
        first = next(watch)
        office.execute("UPDATE job SET status = 'done' WHERE id = 2")
        office.execute("UPDATE job SET status = 'urgent' WHERE id = 1")
        second = next(watch)
        assert (first.rows, second.rows) == ([("open",)], [("urgent",)])
        assert watch.wait_for_rows(0.2) is None

        edit = "UPDATE job SET status = 'done' WHERE id = 1"
        with pytest.raises(lazypage.ConflictError):
            tablet.execute(edit, based_on=first.read_token)
        tablet.set_offline(True)
        tablet.execute(edit, based_on=second.read_token)
        own = next(watch)
        assert (own.rows, own.included_write_count) == ([("done",)], 1)
    assert list(watch) == []


def test_a_watch_continues_after_an_error(volume: str) -> None:
    replica = lazypage.Client().open_replica(volume, "tablet")
    watch = replica.watch("SELECT count(*) FROM part")
    with pytest.raises(lazypage.OperationalError, match="no such table"):
        next(watch)
    replica.execute("CREATE TABLE part (name TEXT)")
    assert next(watch).rows == [(0,)]


@pytest.mark.parametrize("closes_replica", [False, True])
def test_close_ends_the_iteration_of_another_thread(volume: str, closes_replica: bool) -> None:
    client = lazypage.Client()
    replica = client.open_replica(volume, "tablet")
    watch = replica.watch(READ_STATUS, (1,))
    assert next(watch).rows == [("open",)]
    with ThreadPoolExecutor() as executor:
        remaining_results = executor.submit(list, watch)
        (replica if closes_replica else watch).close()
        assert remaining_results.result(120) == []
    replica.close()
    client.open_replica(volume, "tablet").close()


def test_a_signal_interrupts_a_wait(volume: str) -> None:
    watch = lazypage.Client().open_replica(volume, "tablet").watch(READ_STATUS, (1,))
    next(watch)
    # A process that a shell starts in the background ignores SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.2, signal.raise_signal, [signal.SIGINT]).start()
        next(watch)
