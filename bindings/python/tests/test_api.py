"""DB-API 2.0 and the replica API. Run them under bindings/conformance/with-cluster."""

import re
import sqlite3
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

import lazypage
from lazypage.dbapi import Mode

MODES = ["strict", "checked", "script"]
READ_COUNT = "SELECT count FROM item WHERE id = 1"


@pytest.fixture
def volume(create_volume: Callable[[str], str]) -> str:
    return create_volume(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, count, payload);"
        "INSERT INTO item VALUES (1, 0, NULL), (2, 0, NULL)"
    )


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
    rowid = cursor.execute("INSERT INTO item (count) VALUES (6)").lastrowid
    assert cursor.execute("SELECT count FROM item WHERE id = ?", [rowid]).fetchall() == [(6,)]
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
    with pytest.raises(lazypage.ProgrammingError, match=r"\(id\) has no value"):
        connection.execute("DELETE FROM item WHERE id = :id", {})
    code = f"import lazypage; lazypage.connect({volume!r}, 'a')"
    other_process = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert "is already open" in other_process.stderr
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


@pytest.mark.parametrize("mode", MODES)
def test_each_read_of_equal_looking_parameters_is_checked(volume: str, mode: Mode) -> None:
    class Key(int):
        def __repr__(self) -> str:
            return "Key"

    connection, other = lazypage.connect(volume, "a", mode=mode), lazypage.connect(volume, "b")
    for key in (Key(1), Key(2)):
        connection.execute("SELECT count FROM item WHERE id = ?", [key])
    with other:
        other.execute("UPDATE item SET count = 10 WHERE id = 1")
    connection.sync()
    with pytest.raises(lazypage.ConflictError), connection:
        connection.execute("UPDATE item SET count = 1 WHERE id = 2")


@pytest.mark.parametrize("is_sequential", [False, True])
@pytest.mark.parametrize("isolation_level", ["", None])
@pytest.mark.parametrize("mode", MODES)
def test_lastrowid_is_the_committed_rowid(
    volume: str, mode: Mode, isolation_level: str | None, is_sequential: bool
) -> None:
    with lazypage.connect(volume, "a") as setup:
        setup.execute("CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY)")
        setup.execute(
            "INSERT INTO lazypage_sequential_table SELECT 'item' WHERE ?", [is_sequential]
        )
    connection = lazypage.connect(volume, "a", mode=mode, isolation_level=isolation_level)
    with connection:
        cursor = connection.execute("INSERT INTO item (count) VALUES (7)")
    sql = "SELECT id, last_insert_rowid() FROM item WHERE count = 7"
    assert connection.execute(sql).fetchall() == [(cursor.lastrowid, cursor.lastrowid)]
    assert (cursor.lastrowid == 3) == (is_sequential or mode == "strict")
    if mode == "script":
        with pytest.raises(lazypage.NotSupportedError):
            connection.execute("SELECT changes()")


def test_reads_after_begin_see_one_snapshot(volume: str) -> None:
    reader, writer = (lazypage.connect(volume, "a", isolation_level=None) for _ in range(2))
    reader.executescript(f"BEGIN; {READ_COUNT}")
    writer.execute("UPDATE item SET count = 10")
    assert reader.execute(READ_COUNT).fetchall() == [(0,)]
    with pytest.raises(lazypage.ConflictError):
        reader.execute("DELETE FROM item WHERE id = 2")
    reader.rollback()
    assert reader.execute(READ_COUNT).fetchall() == [(10,)]


@pytest.mark.parametrize("mode", MODES)
def test_named_parameters_belong_to_their_statement(volume: str, mode: Mode) -> None:
    replica, sql = lazypage.connect(volume, "a").replica, "INSERT INTO item (count) VALUES (:n)"
    with pytest.raises(lazypage.OperationalError, match="no value"):
        replica.execute([lazypage.Statement(sql, {"n": 5}), lazypage.Statement(sql)], mode=mode)
    replica.execute([lazypage.Statement(sql, {"n": n}) for n in (5, 6)], mode=mode)
    assert replica.query("SELECT sum(count) FROM item").rows == [(11,)]


@pytest.mark.parametrize("mode", MODES)
def test_text_that_is_not_utf8_keeps_its_bytes(volume: str, mode: Mode) -> None:
    replica = lazypage.Client().open_replica(volume, "a")
    ((text,),) = replica.query("SELECT CAST(x'4de46e6e' AS TEXT)").rows
    assert isinstance(text, lazypage.NonUtf8Text)
    replica.execute("UPDATE item SET payload = ?", [text], mode=mode)
    sql = "SELECT DISTINCT typeof(payload), hex(payload) FROM item"
    assert replica.query(sql).rows == [("text", "4DE46E6E")]


@pytest.mark.parametrize("mode", MODES)
def test_an_outdated_application_is_refused(volume: str, mode: Mode) -> None:
    lazypage.connect(volume, "new", isolation_level=None).execute("PRAGMA user_version = 2")
    subprocess.run(["lazypage", "volume", "require-user-version", volume, "2"], check=True)
    old, new = (lazypage.connect(volume, "a", mode=mode, user_version=it) for it in (1, 2))
    with pytest.raises(lazypage.OperationalError) as raised, old:
        old.execute("UPDATE item SET count = count + 1")
    assert raised.value.kind == "SchemaOutdated"
    with new:
        new.execute("UPDATE item SET count = count + 10")
    assert new.execute(READ_COUNT).fetchall() == [(10,)]


def test_a_downloaded_volume_is_readable_and_writable_offline(
    tmp_path: Path,
) -> None:
    client, progress = lazypage.Client(), []
    with client.open_replica("jobs", tmp_path) as replica:
        with pytest.raises(ZeroDivisionError):
            replica.download_volume(lambda done_count, _: done_count / 0)
        replica.download_volume(lambda *counts: progress.append(counts))
        replica.revalidate_cache()
        assert progress[-1] == (replica.get_status().page_count,) * 2
        write = replica.queue_script("DELETE FROM job WHERE id = 19999")
        assert write.status == "queued"
        replica.set_offline(True)
        connection = lazypage.Connection(replica)
        assert connection.execute("SELECT count(note) FROM job").fetchall() == [(19999,)]
    with client.open_replica("jobs", tmp_path) as replica:
        replica.discard_write(write.transaction_id or "")


def test_the_outbox_never_shows_a_large_parameter_as_null(volume: str) -> None:
    replica, photo = lazypage.connect(volume, "a").replica, bytes(range(256)) * 100
    replica.download_volume()
    write_id = replica.queue_script("UPDATE item SET payload = ?", [photo]).transaction_id or ""
    (queued,) = replica.list_outbox()
    assert queued.script is None
    assert queued.changed_rows == [("item", {"id": 1}), ("item", {"id": 2})]
    script = replica.read_write_script(write_id) or {}
    assert script["statements"][0]["parameters"] == [{"hex": photo.hex()}]
    lazypage.connect(volume, "b").replica.execute("UPDATE item SET payload = 1")
    (refused,) = replica.sync().conflicts
    assert refused.script == script


def test_documentation_examples(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    manual = (Path(__file__).parents[3] / "docs/reference/python.md").read_text()
    examples = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    assert examples
    exec("\n".join(examples), {})
