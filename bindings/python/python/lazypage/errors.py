"""The exceptions of DB-API 2.0, with a subclass for each remedy."""

from typing import Any


class Warning(Exception):
    """Required by DB-API 2.0. Never raised."""


class Error(Exception):
    """The base of every lazypage error."""

    kind: str = "InvalidArgument"
    """The error kind, as the command line and the Rust client name it."""
    transaction_id: str | None = None
    """The write that the error concerns."""
    conflict: dict[str, Any] | None = None
    """For a conflict: `sql`, `table`, and the `expected` and `found` rows."""


class InterfaceError(Error):
    """Required by DB-API 2.0. Never raised."""


class DatabaseError(Error):
    """The base of the errors of a database operation."""


class DataError(DatabaseError):
    """The input exceeds a limit."""


class OperationalError(DatabaseError):
    """SQLite, the device or the cluster could not perform the operation."""


class IntegrityError(DatabaseError):
    """A statement violated a constraint."""


class InternalError(DatabaseError):
    """Stored bytes failed verification, or an invariant of lazypage does not hold."""


class ProgrammingError(DatabaseError):
    """An argument is invalid, or the object is closed."""


class NotSupportedError(DatabaseError):
    """The operation or format version is not supported."""


class StaleSnapshotError(OperationalError):
    """Another commit came first. Nothing was applied: sync and decide again."""


class ConflictError(OperationalError):
    """Data that the write depends on has changed. Nothing was applied."""


class ResetError(OperationalError):
    """The snapshot has expired or the volume was re-created. The next sync recovers."""


class UnavailableError(OperationalError):
    """No answer in time. A write with a `transaction_id` stays queued: do not repeat it."""


class NotResidentError(OperationalError):
    """The replica is offline and lacks a page."""


class PermissionDeniedError(OperationalError):
    """The token is invalid, expired, revoked or too weak."""


class OutcomeUnknownError(OperationalError):
    """The write may have been applied. Check the data before writing again."""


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
    "UnsupportedVersion": NotSupportedError,
    "Corrupt": InternalError,
    "Internal": InternalError,
}


def build_error(fields: dict[str, Any]) -> Error:
    """Creates the exception for the JSON form of a Rust client error."""
    kind, message = fields["error"], fields["message"]
    is_constraint = kind == "SqlError" and "constraint failed" in message
    error = (IntegrityError if is_constraint else _ERROR_CLASSES.get(kind, OperationalError))(
        message
    )
    error.kind = kind
    error.transaction_id = fields.get("transaction_id")
    error.conflict = fields.get("conflict")
    return error
