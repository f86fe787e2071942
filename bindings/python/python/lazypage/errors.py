"""The exceptions of DB-API 2.0, with a subclass for each remedy.

Each derives from the class of the same name in module `sqlite3`.
"""

import sqlite3
from typing import Any


class Warning(sqlite3.Warning):
    """Required by DB-API 2.0. Never raised."""


class Error(sqlite3.Error):
    """The base of every lazypage error."""

    kind: str = "InvalidArgument"
    """The error kind, as the command line and the Rust client name it."""
    transaction_id: str | None = None
    """The write that the error concerns."""
    is_queued: bool = False
    """Whether that write is still in the outbox, so that it must not be repeated."""
    may_be_applied: bool = False
    """Whether the write or change has been applied, or may still be, as a queued one."""
    conflict: dict[str, Any] | None = None
    """For a conflict: `sql`, `table`, `is_replaced`, and the `expected` and `found` rows."""


class InterfaceError(Error, sqlite3.InterfaceError):
    """SQLite reports a misuse of its interface."""


class DatabaseError(Error, sqlite3.DatabaseError):
    """The base of the errors of a database operation."""


class DataError(DatabaseError, sqlite3.DataError):
    """The input exceeds a limit."""


class OperationalError(DatabaseError, sqlite3.OperationalError):
    """SQLite, the device or the cluster could not perform the operation."""


class IntegrityError(DatabaseError, sqlite3.IntegrityError):
    """A statement violated a constraint."""


class InternalError(DatabaseError, sqlite3.InternalError):
    """Stored bytes failed verification, or an invariant of lazypage does not hold."""


class ProgrammingError(DatabaseError, sqlite3.ProgrammingError):
    """An argument is invalid, or the object is closed."""


class NotSupportedError(DatabaseError, sqlite3.NotSupportedError):
    """The operation or format version is not supported."""


class StaleSnapshotError(OperationalError):
    """Another commit came first. Nothing was applied: sync and decide again."""


class ConflictError(OperationalError):
    """Data that the write depends on has changed. Nothing was applied."""


class ResetError(OperationalError):
    """The snapshot has expired or the volume was re-created. The next sync recovers."""


class UnavailableError(OperationalError):
    """No answer in time. Do not submit a write again that `may_be_applied`."""


class NotResidentError(OperationalError):
    """The replica is offline and lacks a page."""


class PermissionDeniedError(OperationalError):
    """The token is invalid, expired, revoked or too weak."""


class OutcomeUnknownError(OperationalError):
    """The write may have been applied. Repeat a remote write only with its `transaction_id`."""


_ERROR_CLASSES: dict[str, type[Error]] = {
    "StaleSnapshot": StaleSnapshotError,
    "Conflict": ConflictError,
    "SnapshotExpired": ResetError,
    "VolumeRecreated": ResetError,
    "Unavailable": UnavailableError,
    "Overloaded": UnavailableError,
    "NotResident": NotResidentError,
    "PermissionDenied": PermissionDeniedError,
    "TokenExpired": PermissionDeniedError,
    "OutcomeUnknown": OutcomeUnknownError,
    "LimitExceeded": DataError,
    "InvalidArgument": ProgrammingError,
    "Unsupported": NotSupportedError,
    "UnsupportedVersion": NotSupportedError,
    "Corrupt": InternalError,
    "Internal": InternalError,
}
# By SQLite's primary result code, as in module `sqlite3`.
_SQL_ERROR_CLASSES: dict[int, type[Error]] = {
    sqlite3.SQLITE_CONSTRAINT: IntegrityError,
    sqlite3.SQLITE_MISMATCH: IntegrityError,
    sqlite3.SQLITE_TOOBIG: DataError,
    sqlite3.SQLITE_CORRUPT: DatabaseError,
    sqlite3.SQLITE_NOTADB: DatabaseError,
    sqlite3.SQLITE_INTERNAL: InternalError,
    sqlite3.SQLITE_MISUSE: InterfaceError,
    sqlite3.SQLITE_RANGE: InterfaceError,
}
_PRIMARY_CODE_MASK = 0xFF
_RESULT_CODE_PREFIXES = (
    *("SQLITE_CONSTRAINT", "SQLITE_CORRUPT", "SQLITE_ERROR", "SQLITE_MISMATCH"),
    *("SQLITE_READONLY", "SQLITE_TOOBIG", "SQLITE_AUTH", "SQLITE_RANGE", "SQLITE_FULL"),
)
_RESULT_CODE_NAMES = {
    code: name for name, code in vars(sqlite3).items() if name.startswith(_RESULT_CODE_PREFIXES)
}


def build_error(fields: dict[str, Any]) -> Error:
    """Creates the exception for the JSON form of a Rust client error."""
    kind, code = fields["error"], fields.get("sqlite_code", sqlite3.SQLITE_ERROR)
    error_class = _ERROR_CLASSES.get(kind, OperationalError)
    if kind == "SqlError":
        error_class = _SQL_ERROR_CLASSES.get(code & _PRIMARY_CODE_MASK, OperationalError)
    error = error_class(fields["message"])
    error.kind = kind
    error.sqlite_errorcode = code
    error.sqlite_errorname = _RESULT_CODE_NAMES.get(code, "unknown")
    error.transaction_id = fields.get("transaction_id")
    error.is_queued = fields.get("is_queued", False)
    error.may_be_applied = fields.get("may_be_applied", False)
    error.conflict = fields.get("conflict")
    return error
