"""Runs the same calls on the DB-API and on module `sqlite3`, and compares the results."""

import datetime
import decimal
import sqlite3
from collections.abc import Callable
from typing import Any

import pytest

import lazypage
from lazypage.dbapi import Mode

CreateVolume = Callable[[str], str]
ReadRows = Callable[[str, str], list[Any]]

SCHEMA = """
CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT UNIQUE CHECK (name <> ''));
CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
CREATE TABLE typed (value INTEGER) STRICT;
CREATE TRIGGER guard BEFORE INSERT ON typed WHEN new.value = 13
BEGIN SELECT RAISE(ABORT, 'no'); END;
INSERT INTO parent VALUES (1, 'a'), (2, 'B'); INSERT INTO child VALUES (1)
"""
READ_ALL = (
    "SELECT 'parent', name FROM parent UNION ALL SELECT 'child', * FROM child "
    "UNION ALL SELECT 'typed', * FROM typed ORDER BY 1, 2"
)
REBUILD_PARENT = (
    "CREATE TABLE copy (id INTEGER PRIMARY KEY, name NOT NULL); "
    "INSERT INTO copy SELECT * FROM parent; DROP TABLE parent; ALTER TABLE copy RENAME TO parent"
)
# The statements of each session are separated by "; ".
AUTOCOMMIT_SESSIONS = [
    f"PRAGMA foreign_keys = OFF; BEGIN; {REBUILD_PARENT}; COMMIT; PRAGMA foreign_keys",
    "PRAGMA foreign_keys = 0; DELETE FROM parent; PRAGMA foreign_keys = 1; DELETE FROM typed",
    "PRAGMA case_sensitive_like = ON; SELECT 'a' LIKE 'A'; DELETE FROM parent WHERE name LIKE 'b'",
    "PRAGMA ignore_check_constraints = ON; INSERT INTO parent VALUES (5, '')"
    "; PRAGMA ignore_check_constraints = OFF; DELETE FROM parent WHERE id = 5",
    "BEGIN; PRAGMA defer_foreign_keys = ON; PRAGMA defer_foreign_keys; INSERT INTO child VALUES (9)"
    "; INSERT INTO parent VALUES (9, 'c'); COMMIT; INSERT INTO child VALUES (10)",
    "PRAGMA defer_foreign_keys = ON; BEGIN; INSERT INTO child VALUES (9)"
    "; INSERT INTO parent VALUES (9, 'c'); COMMIT; PRAGMA defer_foreign_keys",
    "SAVEPOINT a; SAVEPOINT b; DELETE FROM child; ROLLBACK TO B; INSERT INTO typed VALUES (1)"
    "; RELEASE c; RELEASE a; ROLLBACK",
    "BEGIN IMMEDIATE; BEGIN; INSERT INTO typed VALUES (1); INSERT INTO parent VALUES (1, 'x')"
    "; SELECT * FROM typed; END; COMMIT",
    "BEGIN; DELETE FROM child; INSERT OR ROLLBACK INTO parent VALUES (1, 'x'); COMMIT",
    "BEGIN\nDELETE FROM child; SELECT missing; SELECT ?; -- a comment",
    "INSERT INTO typed VALUES (13); INSERT INTO typed VALUES ('a')"
    "; INSERT INTO parent VALUES ('a', 1)"
    "; INSERT INTO parent VALUES (3, ''); SELECT abs(-9223372036854775807 - 1)",
    "INSERT INTO parent VALUES (40, 'c'); SELECT last_insert_rowid(), changes()"
    "; INSERT INTO child VALUES (last_insert_rowid()); UPDATE child SET parent_id = parent_id"
    "; SELECT changes()",
    "PRAGMA query_only = ON; DELETE FROM child; PRAGMA query_only = OFF; DELETE FROM typed",
    "PRAGMA synchronous = NORMAL; PRAGMA synchronous; PRAGMA temp_store = MEMORY"
    "; PRAGMA user_version = 3; PRAGMA user_version; PRAGMA main.table_info(typed)",
]


def run_statement(connection: Any, sql: str) -> object:
    try:
        cursor = connection.execute(sql)
        return cursor.fetchall(), cursor.rowcount, connection.in_transaction
    except sqlite3.Error as error:
        return type(error).__name__, connection.in_transaction


def connect_reference(**options: Any) -> sqlite3.Connection:
    reference: sqlite3.Connection = sqlite3.connect(":memory:", **options)
    reference.executescript(f"PRAGMA foreign_keys = ON; {SCHEMA}")
    return reference


@pytest.mark.parametrize("session", AUTOCOMMIT_SESSIONS)
@pytest.mark.parametrize("mode", ["strict", "checked"])
def test_an_autocommit_session_matches_sqlite3(
    create_volume: CreateVolume, read_committed_rows: ReadRows, mode: Mode, session: str
) -> None:
    volume, reference = create_volume(SCHEMA), connect_reference(isolation_level=None)
    connection = lazypage.connect(volume, "a", mode=mode, isolation_level=None)
    for sql in session.split("; "):
        assert run_statement(connection, sql) == run_statement(reference, sql), sql
    assert read_committed_rows(volume, READ_ALL) == reference.execute(READ_ALL).fetchall()


@pytest.mark.parametrize("pragma", ["PRAGMA foreign_keys = OFF;", ""])
@pytest.mark.parametrize("mode", ["strict", "checked", "script"])
def test_a_table_rebuild_keeps_the_child_rows(
    create_volume: CreateVolume, read_committed_rows: ReadRows, mode: Mode, pragma: str
) -> None:
    volume = create_volume(SCHEMA)
    connection = lazypage.connect(volume, "a", mode=mode)
    connection.executescript(f"{pragma} BEGIN; {REBUILD_PARENT}; COMMIT")
    sql = "SELECT parent_id, \"notnull\" FROM child, pragma_table_info('parent') WHERE cid = 1"
    assert read_committed_rows(volume, sql) == [(1, 1)]


@pytest.mark.parametrize("mode", ["strict", "checked", "script"])
def test_a_setting_applies_to_one_connection_or_raises(
    create_volume: CreateVolume, mode: Mode
) -> None:
    volume = create_volume(SCHEMA)
    connection, other = (lazypage.connect(volume, "a", mode=mode) for _ in range(2))
    connection.execute("PRAGMA foreign_keys = OFF")
    with connection:
        connection.execute("INSERT INTO child VALUES (8)")
        with pytest.raises(sqlite3.OperationalError, match="within a transaction"):
            connection.execute("PRAGMA foreign_keys = ON")
    with pytest.raises(sqlite3.IntegrityError) as raised, other:
        other.execute("INSERT INTO child VALUES (9)")
    assert raised.value.sqlite_errorname == "SQLITE_CONSTRAINT_FOREIGNKEY"
    for sql in ("CREATE TEMP TABLE child (value)", "PRAGMA max_page_count = 5"):
        with pytest.raises(sqlite3.OperationalError), other:
            other.execute(sql)


class Product:
    def __init__(self) -> None:
        self.value = 1

    def step(self, factor: int) -> None:
        self.value *= factor + 1

    def finalize(self) -> int:
        return self.value


def use_callbacks(connection: Any) -> list[object]:
    connection.execute("INSERT INTO parent (name) VALUES ('c')")
    connection.create_function("twice", 1, lambda value: value * 2, deterministic=True)
    connection.create_function("fail", -1, lambda *_: 1 // 0)
    connection.create_aggregate("product", 1, Product)
    connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
    results = [run_statement(connection, "UPDATE parent SET name = twice(name)")]
    connection.commit()
    for sql in (
        "SELECT twice(x'01'), twice(1.5), product(id) FROM parent",
        "SELECT name FROM parent ORDER BY name COLLATE reversed",
        "SELECT fail(1, 2)",
    ):
        results.append(run_statement(connection, sql))
    results.append(run_statement(connection, "DELETE FROM parent WHERE name = twice('c')"))
    connection.commit()
    return [*results, run_statement(connection, READ_ALL)]


def use_factories(connection: Any) -> list[object]:
    connection.execute("CREATE TABLE event (price MONEY(10), day)")
    cursor = connection.execute(
        "INSERT INTO event VALUES (:price, :day)",
        {"price": decimal.Decimal("1.5"), "day": datetime.date(2027, 1, 2), "unused": object()},
    )
    connection.commit()
    connection.row_factory = sqlite3.Row
    row = connection.execute('SELECT *, 7 AS "Count [money]" FROM event').fetchone()
    results = [cursor.lastrowid, type(row), dict(row), row["COUNT"], row[0]]
    connection.row_factory = lambda cursor, row: (cursor.description[0][0], row)
    results += [run_statement(connection, "SELECT CAST(x'e4' AS TEXT) AS text")]
    connection.text_factory = lambda encoded: encoded.decode("latin-1")
    return [*results, list(connection.execute("SELECT CAST(x'e4' AS TEXT) AS text, 'é', x'e4'"))]


@pytest.mark.filterwarnings("ignore:The default date adapter")
@pytest.mark.parametrize("use_connection", [use_callbacks, use_factories])
def test_extensions_match_sqlite3(
    create_volume: CreateVolume, use_connection: Callable[[Any], list[object]]
) -> None:
    lazypage.register_adapter(decimal.Decimal, str)
    lazypage.register_converter("money", lambda encoded: decimal.Decimal(encoded.decode()))
    detect_types = lazypage.PARSE_DECLTYPES | lazypage.PARSE_COLNAMES
    connection = lazypage.connect(create_volume(SCHEMA), "a", detect_types=detect_types)
    assert use_connection(connection) == use_connection(
        connect_reference(detect_types=detect_types)
    )


def test_a_function_cannot_reach_the_server_or_its_own_connection(
    create_volume: CreateVolume,
) -> None:
    connection = lazypage.connect(create_volume(SCHEMA), "a", mode="checked")
    connection.create_function("upper", 1, str.lower)
    with pytest.raises(lazypage.OperationalError, match="strict"):
        connection.execute("UPDATE parent SET name = upper(name)")
    connection.rollback()
    connection.create_function("reenter", 0, connection.commit)
    with pytest.raises(lazypage.OperationalError, match="its own connection"):
        connection.execute("SELECT reenter()")


def test_auto_vacuum_applies_to_the_vacuum_of_its_connection(create_volume: CreateVolume) -> None:
    volume = create_volume(SCHEMA)
    connection, other = lazypage.connect(volume, "a"), lazypage.connect(volume, "a")
    connection.execute("PRAGMA auto_vacuum = INCREMENTAL")
    other.execute("VACUUM")
    assert other.execute("PRAGMA auto_vacuum").fetchone() == (0,)
    connection.execute("VACUUM")
    assert connection.execute("PRAGMA auto_vacuum").fetchone() == (2,)
    with pytest.raises(sqlite3.OperationalError, match=r"page.size"):
        connection.execute("PRAGMA page_size = 1024")


def test_explain_does_not_write(create_volume: CreateVolume) -> None:
    connection = lazypage.connect(create_volume(SCHEMA), "a")
    for prefix in ("EXPLAIN", "EXPLAIN QUERY PLAN"):
        assert connection.execute(f"{prefix} DELETE FROM parent WHERE id = 1").fetchall()
    assert connection.commit() is None


def test_vacuum_runs_outside_a_transaction(create_volume: CreateVolume) -> None:
    connection = lazypage.connect(create_volume(SCHEMA), "a")
    connection.execute("CREATE TABLE large AS SELECT zeroblob(100000)")
    connection.execute("DROP TABLE large")
    with pytest.raises(lazypage.OperationalError, match="within a transaction"):
        connection.execute("VACUUM")
    connection.commit()
    assert connection.execute("PRAGMA freelist_count").fetchone() != (0,)
    connection.execute("VACUUM")
    assert connection.execute("PRAGMA freelist_count").fetchone() == (0,)
    version = connection.execute("SELECT sqlite_version()").fetchone()[0]
    assert ".".join(map(str, lazypage.sqlite_version_info)) == version
