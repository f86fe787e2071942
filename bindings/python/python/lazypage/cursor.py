"""The cursor of DB-API 2.0."""

import functools
import itertools
import re
import sqlite3
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, MappingView, Sequence, Set
from typing import TYPE_CHECKING, Any, Self, TypeAlias

from ._native import is_placeholder
from .errors import Error, ProgrammingError, build_error
from .values import create_decoder, find_converter

if TYPE_CHECKING:
    from .dbapi import Connection

Parameters: TypeAlias = Sequence[object] | Mapping[str, object]
RowFactory: TypeAlias = Callable[[Any, tuple[Any, ...]], Any]
ColumnDescription: TypeAlias = tuple[str, None, None, None, None, None, None]

_MAX_LOOKAHEAD_ROW_COUNT = 8192
_CREATE_VIRTUAL_TABLE = re.compile(r"\bCREATE\s+VIRTUAL\s+TABLE\b", re.IGNORECASE)


class Cursor:
    """The result of the last statement. All its rows are read before `execute` returns."""

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.row_factory = connection.row_factory
        self.arraysize = 1
        self.rowcount = -1
        self.lastrowid: int | None = None
        """The rowid of the last INSERT. If the server assigns it, `commit` updates it."""
        self._columns: list[str] = []
        self._rows: Iterator[tuple[Any, ...]] = iter(())
        self._fetch_error: Error | None = None
        self._is_closed = False

    @property
    def description(self) -> tuple[ColumnDescription, ...] | None:
        return tuple((name, None, None, None, None, None, None) for name in self._columns) or None

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        self._run_statement(sql, parameters)
        return self

    def executemany(self, sql: str, parameter_rows: Iterable[Parameters]) -> Self:
        self._reset_result()
        total_row_count = 0
        for next_index, parameters in enumerate(parameter_rows, 1):
            needs_lookahead = self._run_statement(sql, parameters)
            # Reading an iterator ahead would consume rows that follow a failing one.
            if needs_lookahead and isinstance(parameter_rows, Sequence | Set | MappingView):
                end_index = next_index + _MAX_LOOKAHEAD_ROW_COUNT
                upcoming_rows = itertools.islice(parameter_rows, next_index, end_index)
                self.connection._native.prefetch_rows(sql, upcoming_rows)
            total_row_count = -1 if self.rowcount < 0 else total_row_count + self.rowcount
        self.rowcount = total_row_count
        return self

    def executescript(self, sql: str) -> Self:
        """Runs each statement of `sql` as `execute` does."""
        self._reset_result()
        self.connection._inserting_cursor = None
        self.connection._native.execute_batch(sql)
        return self

    def fetchone(self) -> Any:
        return next(self._iterate_rows(), None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        size = self.arraysize if size is None else size
        return list(itertools.islice(self._iterate_rows(), size))

    def fetchall(self) -> list[Any]:
        return list(self._iterate_rows())

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        return next(self._iterate_rows())

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing, as DB-API 2.0 permits."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Does nothing, as DB-API 2.0 permits."""

    def close(self) -> None:
        self._is_closed, self._rows = True, iter(())

    def _check_open(self) -> None:
        self.connection._check_open()
        if self._is_closed:
            raise ProgrammingError("Cannot operate on a closed cursor.")

    def _reset_result(self) -> None:
        self._check_open()
        self._columns, self._rows, self.rowcount = [], iter(()), -1
        self._fetch_error = None

    def _run_statement(self, sql: str, parameters: Parameters) -> bool:
        """Returns whether it is worth fetching the pages of the next statements."""
        self._reset_result()
        connection = self.connection
        result = connection._native.execute(sql, parameters)
        self._columns, self._rows = result.columns, iter(result.rows)
        if result.is_truncated:
            self._fetch_error = _describe_unknown_rows(result.transaction_id)
        if (changed_row_count := result.changed_row_count) is not None:
            self.rowcount = changed_row_count
        if result.is_insert:
            self.lastrowid = result.last_insert_rowid
            connection._inserting_cursor = weakref.ref(self)
        elif connection.mode == "script" and _CREATE_VIRTUAL_TABLE.search(sql):
            # Its shadow tables change `last_insert_rowid()`, the only source of a buffered rowid.
            connection._inserting_cursor = None
        if connection.detect_types or connection.text_factory is not str or not result.is_utf8:
            self._add_decoders(result.declared_types)
        return result.needs_lookahead

    def _update_lastrowid(
        self, last_insert_rowid: int | None, numbers: dict[tuple[str, int], int]
    ) -> None:
        """Sets `lastrowid` after a commit, if its INSERT had not run or had a placeholder.

        Any other rowid is final. A later statement, even a failed one, may have changed the
        commit's `last_insert_rowid`.
        """
        candidates = [new for (_, old), new in numbers.items() if old == self.lastrowid]
        if len(candidates) == 1:
            self.lastrowid = candidates[0]
        elif self.lastrowid is None or (
            is_placeholder(self.lastrowid)
            and last_insert_rowid is not None
            and not is_placeholder(last_insert_rowid)
            and (not candidates or last_insert_rowid in candidates)
        ):
            self.lastrowid = last_insert_rowid

    def _add_decoders(self, declared_types: list[str | None]) -> None:
        detect_types, text_factory = self.connection.detect_types, self.connection.text_factory
        converters = [
            find_converter(column or "", declared_type, detect_types)
            for column, declared_type in itertools.zip_longest(self._columns, declared_types)
        ]
        decoders = [
            create_decoder(column, converter, text_factory)
            for column, converter in zip(self._columns, converters, strict=True)
        ]
        self._rows = (
            tuple(decode(value) for decode, value in zip(decoders, row, strict=True))
            for row in self._rows
        )
        if detect_types & sqlite3.PARSE_COLNAMES:
            self._columns = [name.partition("[")[0].removesuffix(" ") for name in self._columns]

    def _iterate_rows(self) -> Iterator[Any]:
        self._check_open()
        if self._fetch_error is not None:
            raise self._fetch_error
        if (factory := self.row_factory) is None:
            return self._rows
        is_row_class = isinstance(factory, type) and issubclass(factory, sqlite3.Row)
        cursor = _create_sqlite_cursor(tuple(self._columns)) if is_row_class else self
        return map(functools.partial(factory, cursor), self._rows)


def _describe_unknown_rows(transaction_id: str | None) -> Error:
    if transaction_id is None:
        message = "the rows of RETURNING are not known, because the write runs at the commit"
        return build_error({"error": "Unsupported", "message": message})
    message = f"write {transaction_id} has succeeded, but the rows of RETURNING are not known"
    fields = {"transaction_id": transaction_id, "may_be_applied": True}
    return build_error({"error": "OutcomeUnknown", "message": message, **fields})


@functools.lru_cache(maxsize=64)
def _create_sqlite_cursor(columns: tuple[str, ...]) -> sqlite3.Cursor:
    """Returns a cursor that describes `columns`, because `sqlite3.Row` accepts no other class."""
    terms = ['NULL AS "{}"'.format(name.replace('"', '""')) for name in columns]
    connection = sqlite3.connect(":memory:")
    try:
        return connection.execute(f"SELECT {', '.join(terms) or 'NULL'} WHERE 0")
    finally:
        connection.close()
