"""The schema, constants and functions that devices and checker share."""

import contextlib
import hashlib
import re
import sqlite3
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, Literal, TypeAlias

Event: TypeAlias = dict[str, Any]
Row: TypeAlias = tuple[Any, ...]
Mode: TypeAlias = Literal["strict", "checked", "script"]

MODES: tuple[Mode, ...] = ("strict", "checked", "script")
ACCOUNT_COUNT = 24
INITIAL_BALANCE = 100
LIST_COUNT = 16
DOCUMENT_COUNT = 24
CACHE_BYTES = 32 * 1024
RECOVERY_TIMEOUT_SECONDS = 60.0
JOB_COUNT = 6
SHARD_COUNT = 3
REVOCATION_DELAY_SECONDS = 3.0
# The times of commits and restore points are truncated to this.
TIME_RESOLUTION_SECONDS = 0.001
# The lifetime of a refreshed token. Its expiry is truncated to a whole second.
TOKEN_SECONDS = 6
RELAY_HOST = "127.0.0.3"
# `run_main` fills NODES according to --node-count.
NODES = ["node1", "node2", "node3"]
STORES = ["store7", "store8", "store9"]
TRANSIENT_ERRORS = {"Unavailable", "Overloaded"}
EXPECTED_ERRORS = TRANSIENT_ERRORS | {
    "Blocked",
    "Conflict",
    "NotResident",
    "SnapshotExpired",
    "StaleSnapshot",
}

# `journal.operation_id` has no unique constraint, so that a duplicate commit remains visible.
SCHEMA = """
CREATE TABLE journal (sequence INTEGER PRIMARY KEY, operation_id TEXT);
CREATE TABLE list (key INTEGER PRIMARY KEY, elements TEXT);
CREATE TABLE account (id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB);
CREATE INDEX account_by_balance ON account (balance);
CREATE TABLE document (id INTEGER PRIMARY KEY, body BLOB);
CREATE TABLE attachment (id INTEGER PRIMARY KEY, body BLOB);
CREATE TABLE parent (id INTEGER PRIMARY KEY, operation_id TEXT);
CREATE INDEX parent_by_operation ON parent (operation_id);
CREATE TABLE child (
    id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES parent (id), parent_operation_id TEXT);
CREATE TABLE note (id INTEGER PRIMARY KEY, parent_id INTEGER, parent_operation_id TEXT);
CREATE TABLE flag (id INTEGER PRIMARY KEY);
CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT, owner TEXT);
INSERT INTO journal VALUES (1, 'import');
CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
INSERT INTO lazypage_sequential_table VALUES ('journal');
"""
TABLES = ("journal", "list", "account", "document", "attachment", "parent", "child", "note", "flag")
JOB_COLUMNS = ("status", "owner")
JOB_QUERY = "SELECT id, status, owner FROM job ORDER BY id"
PINNED_QUERY = (
    "SELECT (SELECT max(sequence) FROM journal), (SELECT count(*) FROM child), "
    "(SELECT count(*) FROM note), (SELECT count(operation_id) FROM parent), "
    "(SELECT count(id) FROM parent NOT INDEXED), (SELECT sum(balance) FROM account), "
    "(SELECT sum(length(elements)) FROM list), (SELECT max(padding) FROM account), "
    "(SELECT count(status) FROM job)"
)
# Devices allocate the rowids of these tables, so the model compares the other columns.
TABLE_QUERIES = {
    "parent": "SELECT operation_id FROM parent ORDER BY 1",
    "child": "SELECT parent_operation_id FROM child ORDER BY 1",
    "note": "SELECT parent_operation_id FROM note ORDER BY 1",
}
LIST_QUERY_PREFIX = "SELECT elements FROM list WHERE key = "
TOTAL_QUERY = "SELECT sum(balance), count(*) FROM account NOT INDEXED"
HEAD_QUERY = "SELECT max(sequence) FROM journal"
SCAN_QUERY = (
    "SELECT 1, id, balance, padding FROM account UNION ALL SELECT 2, id, 0, body FROM document "
    "UNION ALL SELECT 3, key, 0, elements FROM list "
    "UNION ALL SELECT 4, max(sequence), 0, operation_id FROM journal ORDER BY 1, 2"
)
WRONG_PARENT_QUERY = (
    "SELECT reference.parent_id, parent_operation_id, parent.operation_id "
    "FROM (SELECT * FROM child UNION ALL SELECT * FROM note) AS reference "
    "LEFT JOIN parent ON parent.id = reference.parent_id "
    "WHERE parent.operation_id IS NOT parent_operation_id"
)
OPERATION_ID_PATTERN = re.compile(r"INTO journal \(operation_id\) \w+ \('([^']+)'\)")


def get_zone(server_name: str) -> str:
    return f"zone{int(server_name[-1]) % 3}"


def generate_bytes(key: str, byte_count: int) -> bytes:
    return hashlib.shake_128(key.encode()).digest(byte_count)


def encode_rows(rows: Iterable[Sequence[Any]]) -> str:
    """Returns the representation of `rows`, or its digest if that exceeds 200 characters."""
    text = repr([tuple(row) for row in rows])
    return text if len(text) <= 200 else "sha1:" + hashlib.sha1(text.encode()).hexdigest()


def create_database(path: Path | str, page_size: int = 4096) -> sqlite3.Connection:
    """Creates the content of LSN 1. A `page_size` below 4096 also enables auto_vacuum."""
    # A cached statement would survive `deserialize`, with the root pages of the replaced database.
    connection = sqlite3.connect(path, isolation_level=None, cached_statements=0)
    connection.execute(f"PRAGMA page_size = {page_size}")
    connection.execute(f"PRAGMA auto_vacuum = {int(page_size < 4096)}")
    connection.executescript(f"BEGIN; {SCHEMA}")
    for key in range(LIST_COUNT):
        connection.execute("INSERT INTO list VALUES (?, '')", (key,))
    for job_id in range(JOB_COUNT):
        connection.execute("INSERT INTO job VALUES (?, 'initial', 'initial')", (job_id,))
    for account_id in range(ACCOUNT_COUNT):
        row = (account_id, INITIAL_BALANCE, generate_bytes(str(account_id), 900))
        connection.execute("INSERT INTO account VALUES (?, ?, ?)", row)
    connection.execute("COMMIT")
    return connection


def encode_tables(connection: sqlite3.Connection) -> dict[str, str]:
    return {
        table: encode_rows(
            connection.execute(TABLE_QUERIES.get(table, f"SELECT * FROM {table} ORDER BY rowid"))
        )
        for table in TABLES
    }


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    """Returns whether `condition` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def build_statement(sql: str, body_size: int | None = None, bind: Sequence[str] = ()) -> Event:
    """Describes a statement. `body_size` is the size of the blob for its one `?` parameter."""
    return {"sql": sql, "body_size": body_size, "bind": list(bind)}


def build_parameters(statement: Event, operation_id: str) -> list[bytes]:
    body_size = statement["body_size"]
    return [] if body_size is None else [generate_bytes(operation_id, body_size)]


def inspect_export(path: Path) -> Event:
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            integrity = connection.execute("PRAGMA integrity_check").fetchone()[0]
            jobs = connection.execute(JOB_QUERY).fetchall()
            return {"integrity": integrity, "tables": encode_tables(connection), "jobs": jobs}
        except sqlite3.DatabaseError as error:
            return {"integrity": str(error), "tables": {}}
