"""DB-API 2.0 (PEP 249) over a replica, with the extensions of module `sqlite3` that ORMs use.

A transaction begins with the first statement and ends with `commit` or `rollback`. Its reads before
the first write take no lock; the write is `based_on` them, so it conflicts if their results have
changed meanwhile, even through a sync.
"""

import contextlib
import datetime
import importlib
import os
import sqlite3
import sys
import weakref
from collections.abc import Callable, Iterable
from os import PathLike
from typing import Any, Literal, Self, TypeAlias, TypeVar

from . import _native
from ._native import Replica, SyncReport, WriteResult
from .cursor import Cursor, Parameters, RowFactory
from .errors import NotSupportedError, ProgrammingError, build_error
from .sharing import ReplicaReference

apilevel = "2.0"
threadsafety = 1
paramstyle = "qmark"
sqlite_version = _native.get_sqlite_version()
sqlite_version_info = tuple(int(part) for part in sqlite_version.split("."))

Mode: TypeAlias = Literal["strict", "checked", "script"]
_Result = TypeVar("_Result")

Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
DateFromTicks = Date.fromtimestamp
TimestampFromTicks = Timestamp.fromtimestamp
Binary = bytes
# SQLite columns have no fixed type, so the type code in `description` is always None.
STRING, BINARY, NUMBER, DATETIME, ROWID = str, bytes, float, Timestamp, int

_ISOLATION_LEVELS = ("", "DEFERRED", "IMMEDIATE", "EXCLUSIVE")
_LIMITS = {sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER: 32766, sqlite3.SQLITE_LIMIT_COLUMN: 2000}


def TimeFromTicks(ticks: float) -> datetime.time:
    """Returns the local time of day at a Unix time."""
    return TimestampFromTicks(ticks).time()


def connect(
    volume: str,
    directory: str | PathLike[str] | None = None,
    config: str | PathLike[str] | None = None,
    *,
    shared: bool = False,
    replica_root: str | PathLike[str] | None = None,
    max_staleness: float | None = None,
    mode: Mode | None = None,
    offline: bool = False,
    token: str | None = None,
    timeout: float = 30.0,
    refresh_token: Callable[[], str] | None = None,
    user_version: int | None = None,
    cache_bytes: int | None = None,
    auto_sync: bool = False,
    reserve: bool = False,
    isolation_level: str | None = "",
    detect_types: int = 0,
    check_same_thread: bool = False,
) -> "Connection":
    """Opens the replica of `volume` in `directory`, and syncs it unless `offline`.

    Connections of one process share the replica if `volume`, `config`, `offline` and `token` are
    equal. The first of them sets `cache_bytes`, the size of the page cache, and a later one cannot
    change it. `check_same_thread` has no effect: any thread may use a connection, one at a time.

    With `shared`, other processes may use `directory` too, unless `offline`. `replica_root`
    replaces `directory`, and has a shared directory for each volume.
    """
    path = replica_root if directory is None else directory
    if path is None or (replica_root is not None and (directory is not None or offline)):
        message = "pass either directory or replica_root; offline requires directory"
        raise build_error({"error": "InvalidArgument", "message": message})

    def open_replica() -> Replica:
        return _native.open_pooled_replica(
            volume,
            path,
            is_shared=shared,
            is_offline=offline,
            is_root=directory is None,
            config=config,
            token=token,
            timeout=timeout,
            refresh_token=refresh_token,
            cache_bytes=cache_bytes,
        )

    config_path = config or os.environ.get("LAZYPAGE_CONFIG", "")
    token_text = (os.environ.get("LAZYPAGE_TOKEN") or None) if token is None else token
    paths = (os.path.realpath(path), os.path.realpath(config_path))
    location = (volume, paths, directory is None, offline)
    config_content = b""
    # `open_replica` reports a file that cannot be read.
    with contextlib.suppress(OSError), open(config_path, "rb") as config_file:
        config_content = config_file.read()
    reference = ReplicaReference(
        location,
        token_text,
        open_replica,
        config_content=config_content,
        is_shared=directory is None or (shared and not offline),
        cache_bytes=cache_bytes,
    )
    try:
        connection = Connection(
            reference.replica,
            mode=mode,
            user_version=user_version,
            auto_sync=auto_sync,
            reserve=reserve,
            max_staleness=max_staleness,
            isolation_level=isolation_level,
            detect_types=detect_types,
        )
        connection._native.configure_client(timeout, refresh_token)
        if not reference.replica.get_status().is_offline:
            connection._native.sync_without_report()
    except BaseException:
        # The name of a volume that does not exist must not leave a directory in the root.
        reference.release_replica(deletes_if_unsynced=directory is None)
        raise
    if directory is None or max_staleness is not None:
        reference.retain_replica()
    connection._reference = reference
    return connection


class Connection:
    """Transactions on `replica`. Several connections may share a replica.

    `user_version` is the schema version that the application was written for. `auto_sync` syncs
    before each transaction. `reserve` makes the volume's other writers wait for each transaction
    that writes, as a migration needs. With `isolation_level=None`, each statement outside BEGIN and
    COMMIT is its own transaction.

    `max_staleness` implies `auto_sync`. A read skips that sync if the replica has synced within
    `max_staleness` seconds.
    """

    def __init__(
        self,
        replica: Replica,
        *,
        mode: Mode | None = None,
        user_version: int | None = None,
        max_staleness: float | None = None,
        auto_sync: bool = False,
        reserve: bool = False,
        isolation_level: str | None = "",
        detect_types: int = 0,
    ) -> None:
        self.replica = replica if user_version is None else replica._with_user_version(user_version)
        self.detect_types = detect_types
        self.row_factory: RowFactory | None = None
        self.text_factory: Callable[[bytes], Any] = str
        self.assigned_numbers: dict[tuple[str, int], int] = {}
        """The rowids that the last `commit` of a write gave to rows of sequential tables, by the
        table's name in lowercase and the row's placeholder."""
        self._native = _native.Connection(self.replica, auto_sync or max_staleness is not None)
        self._native.set_reserves_each_write(reserve)
        self._reference: ReplicaReference | None = None
        self._inserting_cursor: weakref.ref[Cursor] | None = None
        self._is_closed = False
        self._is_for_orm = False
        self._native.set_max_staleness(max_staleness or 0)
        self.mode = mode
        self.isolation_level = isolation_level
        # An engine with `module=lazypage` needs the listeners too, and does not load the dialect.
        if "sqlalchemy" in sys.modules:
            with contextlib.suppress(ImportError):
                importlib.import_module("lazypage.sqlalchemy")

    @property
    def mode(self) -> Mode | None:
        """The mode of the next transaction that writes."""
        return self._mode

    @mode.setter
    def mode(self, mode: Mode | None) -> None:
        self._native.set_mode(mode)
        self._mode = mode

    @property
    def isolation_level(self) -> str | None:
        """None selects autocommit, and commits. With any other level, writes are serializable."""
        return self._isolation_level

    @isolation_level.setter
    def isolation_level(self, level: str | None) -> None:
        if level is None:
            self.commit()
        elif level.upper() not in _ISOLATION_LEVELS:
            raise ValueError(f"isolation_level {level!r} is not None or in {_ISOLATION_LEVELS}")
        self._native.set_begins_implicitly(level is not None)
        self._isolation_level = None if level is None else level.upper()

    @property
    def autocommit(self) -> bool:
        """Whether `isolation_level` is None.

        After it is set to False, a transaction reads one snapshot from its first statement on, and
        RELEASE never commits.
        """
        return self.isolation_level is None

    @autocommit.setter
    def autocommit(self, is_autocommit: bool) -> None:
        self.isolation_level = None if is_autocommit is True else ""
        self._native.set_begins_with_savepoint(is_autocommit is not False)
        self._native.set_keeps_repeated_reads(is_autocommit is False or self._is_for_orm)

    @property
    def in_transaction(self) -> bool:
        """Whether a transaction has written, or was begun with BEGIN."""
        return self._native.is_in_transaction()

    def cursor(self, factory: Callable[["Connection"], Cursor] = Cursor) -> Cursor:
        self._check_open()
        return factory(self)

    def execute(self, sql: str, parameters: Parameters = ()) -> Cursor:
        return Cursor(self).execute(sql, parameters)

    def executemany(self, sql: str, parameter_rows: Iterable[Parameters]) -> Cursor:
        return Cursor(self).executemany(sql, parameter_rows)

    def executescript(self, sql: str) -> Cursor:
        """Runs each statement of `sql` as `execute` does."""
        return Cursor(self).executescript(sql)

    def create_function(
        self, name: str, narg: int, func: Callable[..., Any] | None, *, deterministic: bool = False
    ) -> None:
        """Adds a SQL function for reads and strict writes. None removes it."""
        self._native.set_function(name, narg, deterministic, func)

    def create_aggregate(
        self, name: str, n_arg: int, aggregate_class: Callable[[], Any] | None
    ) -> None:
        """Adds an aggregate, whose instances have the methods `step` and `finalize`."""
        self._native.set_aggregate(name, n_arg, aggregate_class)

    def create_collation(self, name: str, callable: Callable[[str, str], int] | None) -> None:
        """Adds a collation for reads and strict writes. None removes it."""
        self._native.set_collation(name, callable)

    def getlimit(self, category: int) -> int:
        if category not in _LIMITS:
            raise NotSupportedError(f"limit category {category} is not one of {list(_LIMITS)}")
        return _LIMITS[category]

    def sync(self) -> SyncReport:
        """Syncs the replica. A transaction that is `in_transaction` keeps its snapshot."""
        self._check_open()
        return self._native.sync()

    def commit(self) -> WriteResult | None:
        """Ends the transaction, also if it fails. Returns None if it has not written."""
        self._check_open()
        cursor = self._inserting_cursor() if self._inserting_cursor else None
        self._inserting_cursor = None
        result = self._native.commit()
        if result is not None:
            numbers = self._native.list_assigned_numbers()
            self.assigned_numbers = {(table.lower(), old): new for table, old, new in numbers}
            if cursor is not None:
                cursor._update_lastrowid(result.last_insert_rowid, self.assigned_numbers)
        return result

    def rollback(self) -> None:
        self._check_open()
        self._inserting_cursor = None
        self._native.rollback()

    def run_transaction(self, callback: Callable[[Self], _Result]) -> _Result:
        """Runs `callback` in a transaction, commits, and returns the result of `callback`.

        If another commit has come first, `callback` runs again on a newer snapshot, so it should
        have no other effects. An exception rolls back. Reads since the last `commit` or `rollback`
        are not repeated, so a change of their results raises `ConflictError`. Offline, the write
        is queued, and a later conflict stays in the outbox.
        """

        def run_attempt() -> _Result:
            self._inserting_cursor = None
            result = callback(self)
            self.commit()
            return result

        result: _Result = self._native.run_transaction(run_attempt)
        return result

    def close(self) -> None:
        """Rolls back. The last connection from `connect` also closes the replica."""
        self._is_closed = True
        self._native.close()
        if self._reference is not None:
            self._reference.release_replica()
            self._reference = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_details: object) -> None:
        """Commits or rolls back, and stays open, as `sqlite3` does."""
        if exception_type is None:
            self.commit()
        else:
            self.rollback()

    def _configure_for_orm(self) -> None:
        """An ORM's objects keep their first values, and its savepoints lie within a transaction."""
        self._is_for_orm = True
        self._native.set_keeps_repeated_reads(True)
        self._native.set_begins_with_savepoint(False)

    def _check_open(self) -> None:
        if self._is_closed:
            # SQLAlchemy recognizes this text, which is that of `sqlite3`.
            raise ProgrammingError("Cannot operate on a closed database.")
