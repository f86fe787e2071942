"""DB-API 2.0 (PEP 249) over a replica.

A transaction begins with the first statement and ends with `commit` or `rollback`. Its reads before
the first write take no lock; the write is `based_on` them, so it conflicts if their results have
changed meanwhile, even through a sync.
"""

import datetime
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from os import PathLike
from typing import Any, Literal, Self, TypeAlias

from ._native import Client, ReadToken, Replica, Statement, SyncReport, Transaction, WriteResult
from ._native import classify_statements as _classify_statements
from .errors import NotSupportedError, ProgrammingError

apilevel = "2.0"
threadsafety = 1
paramstyle = "qmark"

Mode: TypeAlias = Literal["strict", "checked", "script"]
Row: TypeAlias = tuple[Any, ...]
Parameters: TypeAlias = Sequence[object] | Mapping[str, object]

Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
DateFromTicks = Date.fromtimestamp
TimestampFromTicks = Timestamp.fromtimestamp
Binary = bytes
# SQLite columns have no fixed type, so the type code in `description` is always None.
STRING, BINARY, NUMBER, DATETIME, ROWID = str, bytes, float, Timestamp, int

_MAX_READ_COUNT = 1024
_READ_LAST_ROWID = Statement("SELECT last_insert_rowid()")
_classify_cached = functools.lru_cache(maxsize=256)(_classify_statements)


def TimeFromTicks(ticks: float) -> datetime.time:
    """Returns the local time of day at a Unix time."""
    return TimestampFromTicks(ticks).time()


def connect(
    volume: str,
    directory: str | PathLike[str],
    config: str | PathLike[str] | None = None,
    *,
    mode: Mode | None = None,
    offline: bool = False,
    token: str | None = None,
    timeout: float = 30.0,
    refresh_token: Callable[[], str] | None = None,
) -> "Connection":
    """Opens the replica of `volume` in `directory`, and syncs it unless `offline`."""
    client = Client(config, token=token, timeout=timeout, refresh_token=refresh_token)
    replica = client.open_replica(volume, directory)
    try:
        connection = Connection(replica, mode=mode)
        replica.set_offline(offline)
        if not offline:
            replica.sync()
    except BaseException:
        replica.close()
        raise
    connection._owns_replica = True
    return connection


class Connection:
    """Transactions on `replica`. Several connections, one per thread, may share a replica."""

    def __init__(self, replica: Replica, *, mode: Mode | None = None) -> None:
        if mode not in (None, "strict", "checked", "script"):
            raise ProgrammingError(f"mode {mode!r} is not strict, checked or script")
        self.replica = replica
        self.mode = mode
        self._owns_replica = False
        self._is_closed = False
        self._read_tokens: dict[tuple[str, str], ReadToken] = {}
        self._transaction: Transaction | None = None
        self._is_strict = False
        self._script: list[Statement] = []
        self._last_writer: Cursor | None = None

    @property
    def in_transaction(self) -> bool:
        """Whether there are uncommitted writes."""
        return self._transaction is not None or bool(self._script)

    def cursor(self) -> "Cursor":
        self._check_open()
        return Cursor(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> "Cursor":
        return Cursor(self).execute(sql, parameters)

    def executemany(self, sql: str, parameter_rows: Iterable[Parameters]) -> "Cursor":
        return Cursor(self).executemany(sql, parameter_rows)

    def executescript(self, sql: str) -> "Cursor":
        """Runs several statements in the current transaction."""
        cursor = Cursor(self)
        for _, statement_sql in _classify_statements(sql):
            cursor.execute(statement_sql)
        return cursor

    def sync(self) -> SyncReport:
        """Syncs the replica. A transaction that has written keeps its snapshot."""
        self._check_open()
        return self.replica.sync()

    def commit(self) -> WriteResult | None:
        """Ends the transaction, also if it fails. Returns None if it has not written."""
        self._check_open()
        try:
            if self._transaction is not None:
                return self._transaction.commit()
            if self._script:
                return self.replica.execute(
                    self._script, mode="script", based_on=self._list_reads()
                )
            return None
        finally:
            self.rollback()

    def rollback(self) -> None:
        self._check_open()
        if self._transaction is not None:
            self._transaction.rollback()
        self._transaction, self._last_writer, self._script, self._read_tokens = None, None, [], {}

    def close(self) -> None:
        """Rolls back, and closes the replica if `connect` opened it."""
        if not self._is_closed:
            self.rollback()
            self._is_closed = True
            if self._owns_replica:
                self.replica.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_details: object) -> None:
        """Commits or rolls back, and stays open, as `sqlite3` does."""
        if exception_type is None:
            self.commit()
        else:
            self.rollback()

    def _check_open(self) -> None:
        if self._is_closed:
            raise ProgrammingError("the connection is closed")

    def _list_reads(self) -> list[ReadToken]:
        if len(self._read_tokens) > _MAX_READ_COUNT:
            raise ProgrammingError(
                f"more than {_MAX_READ_COUNT} distinct queries precede this write; "
                "call commit() or rollback() after reads that it does not depend on"
            )
        return list(self._read_tokens.values())

    def _run_read(self, sql: str, parameters: Parameters) -> tuple[list[str], list[Row]]:
        if self._transaction is not None:
            return self._transaction.execute(Statement(sql, parameters))[:2]
        if self._script:
            raise NotSupportedError("script-mode writes run at commit(), so a read cannot see them")
        result = self.replica.query(sql, parameters)
        # Reading again replaces the earlier result, as redrawing a screen does.
        if len(self._read_tokens) <= _MAX_READ_COUNT:
            self._read_tokens[sql, repr(parameters)] = result._token
        return result.columns, result.rows

    def _run_write(self, sql: str, parameters: Parameters) -> tuple[list[str], list[Row], int]:
        statement = Statement(sql, parameters)
        if self._transaction is None:
            if self.mode == "script":
                self._script.append(statement)
                return [], [], -1
            mode = self.mode or ("checked" if self.replica.get_status().is_offline else "strict")
            self._transaction = self.replica.begin_write(mode=mode, based_on=self._list_reads())
            self._is_strict = mode == "strict"
        return self._transaction.execute(statement)


class Cursor:
    """The result of the last statement. All its rows are read before `execute` returns."""

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.arraysize = 1
        self.rowcount = -1
        self._columns: list[str] = []
        self._rows: Iterator[Row] = iter(())
        self._last_rowid: int | None = None
        self._is_closed = False

    @property
    def description(self) -> list[tuple[str, None, None, None, None, None, None]] | None:
        return [(name, None, None, None, None, None, None) for name in self._columns] or None

    @property
    def lastrowid(self) -> int | None:
        """The rowid of the last INSERT.

        In checked mode, read it before the next write or the commit; the write then commits with
        that rowid or conflicts. In script mode it is None.
        """
        self._read_last_rowid()
        return self._last_rowid

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        self._check_open()
        statements = _classify_cached(sql)
        if len(statements) != 1:
            raise ProgrammingError(f"expected one statement, found {len(statements)}")
        kind, sql = statements[0]
        connection = self.connection
        self._columns, self._rows, self.rowcount = [], iter(()), -1
        if kind == "read":
            self._columns, rows = connection._run_read(sql, parameters)
            self._rows = iter(rows)
        elif kind == "commit":
            connection.commit()
        elif kind == "rollback":
            connection.rollback()
        elif kind != "begin":
            connection._last_writer = None
            self._columns, rows, changed_row_count = connection._run_write(sql, parameters)
            self._rows = iter(rows)
            self.rowcount = -1 if kind == "other" else changed_row_count
            if kind == "insert":
                connection._last_writer, self._last_rowid = self, None
                if connection._is_strict:
                    self._read_last_rowid()
        return self

    def executemany(self, sql: str, parameter_rows: Iterable[Parameters]) -> Self:
        self._check_open()
        total_row_count = 0
        for parameters in parameter_rows:
            row_count = self.execute(sql, parameters).rowcount
            total_row_count = -1 if row_count < 0 else total_row_count + row_count
        self.rowcount = total_row_count
        return self

    def fetchone(self) -> Row | None:
        self._check_open()
        return next(self._rows, None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        self._check_open()
        return list(itertools.islice(self._rows, self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        self._check_open()
        return list(self._rows)

    def __iter__(self) -> Iterator[Row]:
        self._check_open()
        return self._rows

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing, as DB-API 2.0 permits."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Does nothing, as DB-API 2.0 permits."""

    def close(self) -> None:
        self._is_closed, self._rows = True, iter(())

    def _check_open(self) -> None:
        self.connection._check_open()
        if self._is_closed:
            raise ProgrammingError("the cursor is closed")

    def _read_last_rowid(self) -> None:
        connection = self.connection
        if connection._last_writer is self and connection._transaction is not None:
            connection._last_writer = None
            self._last_rowid = connection._transaction.execute(_READ_LAST_ROWID)[1][0][0]
