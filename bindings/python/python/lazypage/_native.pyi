from collections.abc import Callable, Mapping, Sequence
from os import PathLike
from typing import Any, Literal, Self, TypeAlias, final

from .errors import Error

__all__ = [
    "Client",
    "OutboxWrite",
    "QueryResult",
    "ReadToken",
    "Replica",
    "ReplicaStatus",
    "Statement",
    "Subscription",
    "SyncReport",
    "Transaction",
    "WriteResult",
    "classify_statements",
]

_Path: TypeAlias = str | PathLike[str]
_Row: TypeAlias = tuple[Any, ...]
_Parameters: TypeAlias = Sequence[object] | Mapping[str, object] | None
_Sql: TypeAlias = str | Sequence[Statement]
_Mode: TypeAlias = Literal["strict", "checked", "script"]
_Kind: TypeAlias = Literal["read", "insert", "change", "other", "begin", "commit", "rollback"]

@final
class Client:
    """A connection to a cluster, shared by any number of replicas and threads."""

    def __new__(
        cls,
        config: _Path | None = None,
        *,
        token: str | None = None,
        timeout: float = 30.0,
        refresh_token: Callable[[], str] | None = None,
    ) -> Self:
        """Reads `config`, by default $LAZYPAGE_CONFIG. `timeout` is in seconds without progress.

        `refresh_token` is called when the token has expired, and the call then continues.
        """
    def open_replica(
        self, volume: str, directory: _Path, *, cache_bytes: int | None = None
    ) -> Replica:
        """Opens or creates a replica, without using the network."""
    def set_token(self, token: str) -> None: ...
    def create_volume(self, volume: str, *, page_size: int = 4096) -> None: ...
    def import_file(self, path: _Path, volume: str) -> int:
        """Creates `volume` from a SQLite file that this process does not have open."""
    def export_file(self, volume: str, path: _Path, *, snapshot: int | None = None) -> int:
        """Writes a plain SQLite file, and returns its LSN."""

@final
class Statement:
    """One statement. `bind` names its first row's columns for later statements of a script."""

    def __new__(
        cls,
        sql: str,
        parameters: _Parameters = None,
        *,
        bind: Sequence[str] | None = None,
        optional: bool = False,
    ) -> Self: ...

@final
class Replica:
    """A device's partial copy of one volume. Threads may share it."""

    def sync(self) -> SyncReport:
        """Uploads the outbox, moves to the latest snapshot and refreshes the working set."""
    def query(
        self, sql: _Sql, parameters: _Parameters = None, *, confirmed_only: bool = False
    ) -> QueryResult:
        """Reads the snapshot plus the queued writes, and fetches the missing pages."""
    def execute(
        self,
        sql: _Sql,
        parameters: _Parameters = None,
        *,
        mode: _Mode | None = None,
        based_on: str | Sequence[str] | Sequence[ReadToken] | None = None,
        transaction_id: str | None = None,
        retry: bool = False,
    ) -> WriteResult:
        """Runs one transaction. Returns once it is acknowledged, or queued if offline."""
    def begin_write(
        self,
        *,
        mode: _Mode | None = None,
        based_on: str | Sequence[str] | Sequence[ReadToken] | None = None,
        transaction_id: str | None = None,
    ) -> Transaction:
        """Begins an interactive transaction. Other writes of this replica wait for its end."""
    def pin_query(self, name: str, sql: _Sql, parameters: _Parameters = None) -> None:
        """Keeps the pages of a query on the device, and current at every sync."""
    def unpin_query(self, name: str) -> None: ...
    def list_outbox(self) -> list[OutboxWrite]: ...
    def find_outcome(self, transaction_id: str) -> int | None:
        """Returns the LSN of a committed write, None if it is undecided, or raises its refusal."""
    def retry_write(self, transaction_id: str) -> str:
        """Queues a refused write again with its expectations. Returns its id, which may be new."""
    def force_write(self, transaction_id: str) -> str:
        """Like `retry_write` without the expectations, so it overwrites what has changed."""
    def discard_write(self, transaction_id: str) -> None: ...
    def subscribe(self) -> Subscription:
        """Follows the volume. The directory stays locked until the subscription is deleted."""
    def set_offline(self, is_offline: bool) -> None:
        """While offline, writes are queued and a missing page raises NotResidentError."""
    def get_status(self) -> ReplicaStatus: ...
    def close(self) -> None: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class Transaction:
    def execute(self, statement: Statement) -> tuple[list[str], list[_Row], int]:
        """Returns the column names, the rows and the number of changed rows."""
    def commit(self) -> WriteResult: ...
    def rollback(self) -> None: ...

@final
class Subscription:
    def wait_for_snapshot(self, timeout: float) -> SyncReport | None:
        """Syncs to the next snapshot, or returns None after `timeout` seconds."""

@final
class ReadToken: ...

@final
class QueryResult:
    _token: ReadToken
    columns: list[str]
    rows: list[_Row]
    read_token: str
    """Pass it as `based_on` of an edit of these rows."""
    lsn: int
    included_write_count: int
    """The device's unconfirmed writes that the rows reflect."""
    missing_write_count: int
    """Those that they do not, because their pages are not resident."""
    pages_fetched: int
    bytes_down: int
    round_trips: int

@final
class WriteResult:
    status: Literal["read", "queued", "committed"]
    lsn: int
    columns: list[str]
    rows: list[_Row]
    transaction_id: str | None
    attempt_count: int

@final
class OutboxWrite:
    transaction_id: str
    state: Literal["queued", "refused", "blocked", "unknown"]
    error: Error | None
    statements: list[str]
    script: dict[str, Any] | None
    """The statements with their parameters, in the form of a script file."""

@final
class SyncReport:
    lsn: int
    committed: list[tuple[str, int]]
    """The transaction id and LSN of each queued write that was committed."""
    conflicts: list[OutboxWrite]
    """Every write that is refused, blocked or unknown, including earlier ones."""
    failed_pins: list[tuple[str, str]]
    """The name and error message of each pinned query that failed."""
    reassigned_rowids: list[tuple[str, str, int, int]]
    """Transaction id, table, first and last rowid of rows that committed under other rowids."""
    was_reset: bool
    pages_fetched: int
    bytes_down: int
    round_trips: int

@final
class ReplicaStatus:
    lsn: int | None
    page_count: int
    resident_page_count: int
    queued_write_count: int
    refused_write_count: int
    is_offline: bool

def classify_statements(sql: str) -> list[tuple[_Kind, str]]: ...
