"""DB-API 2.0 and the replica API. Run them under bindings/conformance/with-cluster."""

import re
import sqlite3
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

import lazypage
from lazypage.dbapi import Mode

MODES = ["strict", "checked", "script"]
READ_COUNT = "SELECT count FROM item WHERE id = 1"


@pytest.fixture
def volume(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    monkeypatch.chdir(tmp_path)
    with closing(sqlite3.connect("source.db")) as source:
        source.executescript(
            "CREATE TABLE item (id INTEGER PRIMARY KEY, count, payload);"
            "INSERT INTO item VALUES (1, 0, NULL), (2, 0, NULL)"
        )
    name = str(uuid.uuid4())
    assert lazypage.Client().import_file("source.db", name) == 1
    return name


@pytest.mark.parametrize("mode", MODES)
def test_values_round_trip_into_plain_sqlite(volume: str, mode: Mode) -> None:
    values = [None, -(2**63), 0.1 + 0.2, float("inf"), "é\0'; --", b"\0\xff", b""]
    connection = lazypage.connect(volume, "a", mode=mode)
    with connection:
        connection.executemany("INSERT INTO item (payload) VALUES (?)", [(v,) for v in values])
        sql = "INSERT INTO item (count, payload) VALUES (:date, :bytes)"
        connection.execute(sql, {"date": lazypage.Date(2027, 1, 2), "bytes": bytearray(b"x")})
    expected_rows = [*((None, value) for value in values), ("2027-01-02", b"x")]
    query = "SELECT count, payload FROM item WHERE id > 2"
    assert connection.execute(query).fetchall() == expected_rows
    assert lazypage.Client().export_file(volume, "copy.db") == 2
    with closing(sqlite3.connect("copy.db")) as exported:
        assert exported.execute(query).fetchall() == expected_rows


@pytest.mark.parametrize("mode", ["strict", "checked"])
def test_cursor_attributes_and_rollback(volume: str, mode: Mode) -> None:
    connection = lazypage.connect(volume, "a", mode=mode)
    cursor = connection.cursor()
    assert cursor.execute("UPDATE item SET count = 5").rowcount == 2
    assert cursor.execute("INSERT INTO item (count) VALUES (6)").lastrowid == 3
    cursor.execute("-- comment\nWITH t AS (SELECT count AS n FROM item) SELECT n FROM t")
    assert [column[0] for column in cursor.description or []] == ["n"]
    assert (cursor.fetchone(), cursor.fetchmany(), list(cursor)) == ((5,), [(5,)], [(6,)])
    with pytest.raises(lazypage.IntegrityError):
        cursor.execute("INSERT INTO item (id) VALUES (1)")
    connection.rollback()
    assert connection.execute("SELECT sum(count) FROM item").fetchall() == [(0,)]


@pytest.mark.parametrize("mode", MODES)
def test_a_write_conflicts_with_a_change_to_an_earlier_read(volume: str, mode: Mode) -> None:
    connection, other = lazypage.connect(volume, "a", mode=mode), lazypage.connect(volume, "b")
    ((count,),) = connection.execute(READ_COUNT)
    other.executescript("BEGIN; UPDATE item SET count = 10; COMMIT")
    connection.sync()
    with pytest.raises(lazypage.ConflictError), connection:
        connection.execute("UPDATE item SET count = ? WHERE id = 1", (count + 1,))
    with connection:
        ((count,),) = connection.execute(READ_COUNT)
        connection.execute("UPDATE item SET count = ? WHERE id = 1", (count + 1,))
    other.sync()
    assert other.execute(READ_COUNT).fetchall() == [(11,)]


def test_misuse_raises_a_named_error(volume: str) -> None:
    connection = lazypage.connect(volume, "a", mode="script")
    for sql, parameters in [("SELECT ?", "text"), ("SELECT ?", [[]]), ("SELECT 1; SELECT 2", [])]:
        with pytest.raises(lazypage.ProgrammingError):
            connection.execute(sql, parameters)
    with pytest.raises(lazypage.OperationalError, match="no such table"):
        connection.execute("SELECT * FROM missing")
    connection.executemany("DELETE FROM item WHERE id = :id", [{"id": 1}, {"id": 2}])
    with pytest.raises(lazypage.NotSupportedError):
        connection.execute(READ_COUNT)
    with pytest.raises(lazypage.ProgrammingError, match="two values"):
        connection.commit()
    with pytest.raises(lazypage.OperationalError) as raised:
        lazypage.connect(volume, "a")
    assert raised.value.kind == "ReplicaLocked"
    connection.close()
    with pytest.raises(lazypage.ProgrammingError, match="closed"):
        connection.execute(READ_COUNT)
    assert lazypage.connect(volume, "a").execute(READ_COUNT).fetchall() == [(0,)]


def test_threads_share_a_replica_and_a_subscriber_follows(volume: str) -> None:
    client = lazypage.Client()
    writer, follower = client.open_replica(volume, "a"), client.open_replica(volume, "b")
    subscription = follower.subscribe()
    script = [
        lazypage.Statement(READ_COUNT, bind=["count"]),
        lazypage.Statement("UPDATE item SET count = :count + :step WHERE id = 1"),
    ]
    with ThreadPoolExecutor(4) as pool:
        results = list(
            pool.map(lambda _: writer.execute(script, {"step": 2}, mode="script"), range(20))
        )
    assert sorted(result.lsn for result in results) == list(range(2, 22))
    assert writer.find_outcome(results[0].transaction_id or "") == results[0].lsn
    report = subscription.wait_for_snapshot(120)
    assert report is not None and report.lsn == 21
    assert follower.query(READ_COUNT).rows == [(40,)]


def test_an_expired_token_is_refreshed_within_the_call(volume: str) -> None:
    def create_token(lifetime: str) -> str:
        flags = ["--volume", volume, "--access", "read", "--expires", lifetime]
        return subprocess.check_output(["lazypage", "token", "create", *flags], text=True).strip()

    with pytest.raises(lazypage.PermissionDeniedError):
        lazypage.connect(volume, "a", token=create_token("0s"))
    connection = lazypage.connect(
        volume, "a", token=create_token("0s"), refresh_token=lambda: create_token("1h")
    )
    assert connection.execute(READ_COUNT).fetchall() == [(0,)]


def test_documentation_examples(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    manual = (Path(__file__).parents[3] / "docs" / "python.md").read_text()
    examples = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    assert examples
    exec("\n".join(examples), {})
