"""What a cursor reports for a write that does not run in a transaction on the device."""

from collections.abc import Callable
from typing import Any

import pytest

import lazypage

CreateVolume = Callable[[str], str]
JOBS_SQL = """CREATE TABLE job (id INTEGER PRIMARY KEY, status, padding);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 2000)
    INSERT INTO job SELECT n, 'open', randomblob(1000) FROM series"""
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id BETWEEN ?1 AND ?1 + 1"


@pytest.mark.parametrize("mode", ["checked", "script"])
def test_an_autocommit_write_has_its_row_count_or_no_effect(
    create_volume: CreateVolume, mode: Any
) -> None:
    connection = lazypage.connect(create_volume(JOBS_SQL), "a", mode=mode, isolation_level=None)
    cursor = connection.execute(UPDATE_SQL, [100])
    assert (cursor.rowcount, cursor.description, cursor.fetchall()) == (2, None, [])
    connection.sync()
    connection.execute("SELECT * FROM job WHERE id <= 2")
    connection.replica.set_offline(True)
    for suffix, expected_rows in [("", []), (" RETURNING id", [(1,), (2,)])]:
        cursor = connection.execute(UPDATE_SQL + suffix, [1])
        assert (cursor.rowcount, cursor.fetchall()) == (2, expected_rows)
        with pytest.raises(lazypage.NotResidentError):
            connection.execute(UPDATE_SQL + suffix, [1500])
    assert len(connection.replica.list_outbox()) == 2


def test_the_rows_of_a_write_that_runs_at_the_commit_cannot_be_fetched(
    create_volume: CreateVolume,
) -> None:
    connection = lazypage.connect(create_volume(JOBS_SQL), "a", mode="script")
    cursor = connection.execute(f"{UPDATE_SQL} RETURNING id", [1])
    with pytest.raises(lazypage.NotSupportedError):
        cursor.fetchall()
    assert (result := connection.commit()) and result.rows == [(1,), (2,)]
    assert cursor.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("has_explicit_autocommit", [False, True])
def test_the_release_of_an_outermost_savepoint_commits_as_in_sqlite3(
    create_volume: CreateVolume,
    read_committed_rows: Callable[[str, str], list[Any]],
    has_explicit_autocommit: bool,
) -> None:
    connection = lazypage.connect(volume := create_volume("CREATE TABLE note (number)"), "a")
    if has_explicit_autocommit:
        connection.autocommit = False
    connection.executescript("SAVEPOINT a; INSERT INTO note VALUES (1); RELEASE a")
    connection.executescript("INSERT INTO note VALUES (2); SAVEPOINT b; RELEASE b")
    connection.close()
    expected_rows = [] if has_explicit_autocommit else [(1,)]
    assert read_committed_rows(volume, "SELECT * FROM note") == expected_rows


def test_an_insert_without_a_rowid_leaves_the_last_rowid_unknown(
    create_volume: CreateVolume,
) -> None:
    volume = create_volume(f"{JOBS_SQL}; CREATE TABLE tag (name PRIMARY KEY) WITHOUT ROWID")
    connection = lazypage.connect(volume, "a", isolation_level=None)
    connection.executescript("SELECT * FROM tag; INSERT INTO job (status) VALUES ('earlier')")
    connection.replica.set_offline(True)
    connection.mode = "script"
    insert = "INSERT INTO job (status) SELECT status FROM job WHERE id = 900"
    connection.executescript(f"BEGIN; {insert}; COMMIT")
    connection.mode = "checked"
    connection.execute("INSERT INTO tag VALUES ('urgent')")
    with pytest.raises(lazypage.NotSupportedError):
        connection.execute("INSERT INTO tag VALUES (last_insert_rowid())")
