"""Adapters and converters between Python and SQLite values.

They use the registries of module `sqlite3`, so those that a library has registered there apply.
"""

import datetime
import sqlite3
from collections.abc import Callable
from typing import Any, TypeAlias

from .errors import OperationalError

Decoder: TypeAlias = Callable[[Any], Any]


class NonUtf8Text(bytes):
    """A TEXT value that is not valid UTF-8. As a parameter, it is stored as TEXT again."""


def adapt_value(value: object) -> object:
    """Applies the registered adapter of `value`. Dates and times become text by default."""
    if isinstance(value, datetime.date | datetime.time):
        adapter = sqlite3.adapters.get((type(value), sqlite3.PrepareProtocol))
        # The default adapters of `sqlite3` give the same text, with a deprecation warning.
        if adapter is None or getattr(adapter, "__module__", None) == "sqlite3.dbapi2":
            return str(value)
    return sqlite3.adapt(value, sqlite3.PrepareProtocol, value)


def find_converter(
    column: str, declared_type: str | None, detect_types: int
) -> Callable[[bytes], Any] | None:
    """Returns the converter that `detect_types` selects for a result column."""
    names = []
    if detect_types & sqlite3.PARSE_COLNAMES and "[" in column:
        names.append(column.partition("[")[2].partition("]")[0])
    if detect_types & sqlite3.PARSE_DECLTYPES and declared_type:
        names.append(declared_type.partition(" ")[0].partition("(")[0])
    return next(filter(None, (sqlite3.converters.get(name.upper()) for name in names)), None)


def create_decoder(
    column: str, converter: Callable[[bytes], Any] | None, text_factory: Callable[[bytes], Any]
) -> Decoder:
    """Returns the function that gives the application's form of each value of `column`."""

    def decode_value(value: Any) -> Any:
        if converter is not None:
            encoded = bytes(value) if isinstance(value, bytes) else str(value).encode()
            return converter(encoded) if value is not None and encoded else None
        if isinstance(value, NonUtf8Text):
            if text_factory is str:
                raise OperationalError(
                    f"Could not decode to UTF-8 column {column!r} with text {value[:80]!r}; "
                    "set text_factory to read it"
                )
            return text_factory(bytes(value))
        if isinstance(value, str) and text_factory is not str:
            return text_factory(value.encode())
        return value

    return decode_value
