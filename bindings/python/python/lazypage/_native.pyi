from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from os import PathLike
from typing import Any, Literal, Self, TypeAlias, final

from .errors import Error

__all__ = [
    "Client",
    "ColumnConflict",
    "Commit",
    "Connection",
    "Consumer",
    "FeedCommit",
    "OutboxWrite",
    "QueryResult",
    "Replica",
    "ReplicaStatus",
    "RowChange",
    "RowConflict",
    "SchemaChange",
    "Statement",
    "StatementResult",
    "Subscription",
    "SyncReport",
    "Transaction",
    "UploadProgress",
    "VolumeFeed",
    "Watch",
    "WriteConflict",
    "WriteResult",
    "get_sqlite_version",
    "is_placeholder",
    "open_pooled_replica",
]

_Path: TypeAlias = str | PathLike[str]
_Row: TypeAlias = tuple[Any, ...]
_Parameters: TypeAlias = Sequence[object] | Mapping[str, object] | None
_Sql: TypeAlias = str | Sequence[Statement]
_Resolution: TypeAlias = Literal["mine", "theirs"] | Mapping[str, object]
_Mode: TypeAlias = Literal["strict", "checked", "script"]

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
        self,
        volume: str,
        directory: _Path,
        *,
        cache_bytes: int | None = None,
        user_version: int | None = None,
    ) -> Replica:
        """Opens or creates a replica, without using the network.

        `user_version` is the schema version that the application was written for.
        """
    def query_remote(self, volume: str, sql: _Sql, parameters: _Parameters = None) -> QueryResult:
        """Reads the latest snapshot on the servers, without a replica or a lease."""
    def execute_remote(
        self,
        volume: str,
        sql: _Sql,
        parameters: _Parameters = None,
        *,
        mode: Literal["script"] | None = None,
        based_on: str | Sequence[str] | None = None,
        transaction_id: str | None = None,
    ) -> WriteResult:
        """Runs one transaction on the servers. It is applied once for each `transaction_id`.

        With `mode="script"`, an UPDATE or DELETE of no row is a conflict.
        """
    def set_token(self, token: str) -> None: ...
    def create_volume(self, volume: str, *, page_size: int = 4096) -> None: ...
    def delete_volume(self, volume: str) -> None: ...
    def import_file(self, path: _Path, volume: str, *, is_new: bool = False) -> int:
        """Creates `volume` from a SQLite file. With `is_new`, it has no write to `volume`."""
    @staticmethod
    def close_imported_files() -> None:
        """Closes the descriptors that imports have kept. No connection may use those files."""
    def export_file(self, volume: str, path: _Path, *, snapshot: int | None = None) -> int:
        """Writes a plain SQLite file, and returns its LSN."""
    def find_snapshot(self, volume: str, at: datetime) -> Commit:
        """Returns the newest retained snapshot at or before `at`, which must have a time zone."""
    def restore_volume(self, volume: str, snapshot: int, *, base: int) -> int:
        """Commits the content of `snapshot`, and returns the new LSN. `base` must be the head."""
    def fork_volume(self, volume: str, new_volume: str, *, snapshot: int | None = None) -> int:
        """Creates `new_volume` from a snapshot, by default the head, and returns its LSN."""
    def open_feed(self, volume: str, since: int, *, volume_id: str | None = None) -> VolumeFeed:
        """Opens the commits of `volume` after the LSN `since`, which came with `volume_id`."""
    def create_consumer(self, name: str, *, retention: timedelta | None = None) -> None:
        """Starts a consumer at the head of all volumes. By default, it keeps 3 days unread.

        Without `retention`, an existing consumer keeps its own.
        """
    def delete_consumer(self, name: str) -> None: ...
    def open_consumer(self, name: str) -> Consumer: ...
    def set_retention(self, volume: str, retention: timedelta | None) -> None:
        """Keeps a snapshot of each minute for `retention`. `None` selects the cluster's periods."""

@final
class VolumeFeed:
    """The commits of one volume, in order."""

    def read_commits(self, *, wait: bool = False) -> list[FeedCommit]:
        """Returns the next commits. If there is none, it waits up to 5 s with `wait`."""

@final
class Consumer:
    """The commits of all volumes. The cluster keeps its position."""

    def read_commits(self) -> list[FeedCommit]:
        """Returns the oldest commits that are not acknowledged, perhaps none."""
    def acknowledge_commits(self, commits: Sequence[FeedCommit]) -> None:
        """Releases `commits`, and the earlier commits of their volumes."""

@final
class FeedCommit:
    """One commit of the change feed. Unless `is_complete`, it lists no change."""

    @property
    def volume(self) -> str: ...
    @property
    def volume_id(self) -> str: ...
    @property
    def lsn(self) -> int: ...
    @property
    def time(self) -> datetime: ...
    @property
    def device(self) -> str: ...
    @property
    def transaction_id(self) -> str: ...
    @property
    def events(self) -> list[str]: ...
    @property
    def is_complete(self) -> bool: ...
    @property
    def restored_lsn(self) -> int | None: ...
    @property
    def user_version(self) -> int | None: ...
    @property
    def schema_changes(self) -> list[SchemaChange]: ...
    @property
    def changes(self) -> list[RowChange]: ...

@final
class RowChange:
    """One row that a commit has changed."""

    @property
    def table(self) -> str: ...
    @property
    def operation(self) -> Literal["insert", "update", "delete"]: ...
    @property
    def key(self) -> dict[str, Any]: ...
    @property
    def rowid(self) -> int | None: ...
    @property
    def old(self) -> dict[str, Any] | None: ...
    @property
    def new(self) -> dict[str, Any] | None: ...

@final
class SchemaChange:
    """A table, index, view or trigger that a commit has created, changed or dropped."""

    @property
    def object_type(self) -> str: ...
    @property
    def old_name(self) -> str | None: ...
    @property
    def old_sql(self) -> str | None: ...
    @property
    def new_name(self) -> str | None: ...
    @property
    def new_sql(self) -> str | None: ...

@final
class Commit:
    """The commit that made the snapshot `lsn`."""

    @property
    def lsn(self) -> int: ...
    @property
    def time(self) -> datetime: ...
    @property
    def device(self) -> str: ...
    @property
    def transaction_id(self) -> str: ...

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

    def _with_user_version(self, user_version: int) -> Replica:
        """Returns a handle of the same replica whose writes state `user_version`."""
    def sync(self) -> SyncReport:
        """Uploads the outbox, moves to the latest snapshot and refreshes the working set."""
    def sync_and_query(
        self, sql: _Sql, parameters: _Parameters = None
    ) -> tuple[SyncReport, QueryResult]:
        """Syncs and then reads, in one round trip."""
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
        based_on: str | Sequence[str] | None = None,
        transaction_id: str | None = None,
        retry: bool = False,
        background: bool = False,
    ) -> WriteResult:
        """Runs one transaction. Returns once it is acknowledged, or queued if offline.

        With `background`, later writes that do not depend on it may commit before it.
        """
    def queue_script(
        self,
        sql: _Sql,
        parameters: _Parameters = None,
        *,
        mode: _Mode | None = None,
        based_on: str | Sequence[str] | None = None,
        transaction_id: str | None = None,
        background: bool = False,
    ) -> WriteResult:
        """Stores one transaction in the outbox without using the network. A sync sends it."""
    def begin_write(
        self,
        *,
        mode: _Mode | None = None,
        based_on: str | Sequence[str] | None = None,
        transaction_id: str | None = None,
    ) -> Transaction:
        """Begins an interactive transaction. Other writes of this replica wait for its end."""
    def pin_query(self, name: str, sql: _Sql, parameters: _Parameters = None) -> None:
        """Keeps the pages of a query on the device, and current at every sync."""
    def unpin_query(self, name: str) -> None: ...
    def list_outbox(self) -> list[OutboxWrite]: ...
    def read_write_script(self, transaction_id: str) -> dict[str, Any] | None:
        """Returns the `script` of a write in the outbox, however large its parameters are."""
    def get_upload_progress(self) -> UploadProgress:
        """Covers the whole outbox. Another thread may call it during `sync`."""
    def list_conflicts(self) -> list[WriteConflict]:
        """Returns one conflict per refused write. Later edits of its values are merged into it."""
    def resolve_conflict(
        self,
        conflict: WriteConflict | str,
        resolution: _Resolution | list[_Resolution],
    ) -> None:
        """Keeps one side, or sets columns by name, and releases the writes that were blocked.

        The next sync sends the result. It is a conflict again if `theirs` has changed meanwhile.
        """
    def find_outcome(self, transaction_id: str) -> int | None:
        """Returns the LSN of a committed write, None if it is undecided, or raises its refusal.

        If the servers cannot tell, a write in the outbox raises OutcomeUnknown, and any other
        gives None.
        """
    def retry_write(self, transaction_id: str) -> str:
        """Queues a refused write again with its expectations. Returns its id, which may be new."""
    def force_write(self, transaction_id: str) -> str:
        """Like `retry_write` without the expectations, so it overwrites what has changed."""
    def discard_write(self, transaction_id: str) -> None: ...
    def watch(
        self, sql: _Sql, parameters: _Parameters = None, *, confirmed_only: bool = False
    ) -> Watch:
        """Starts a live query, without using the network. It is pinned until it is closed."""
    def subscribe(self) -> Subscription:
        """Follows the volume. The directory stays locked until the subscription is deleted."""
    def set_offline(self, is_offline: bool) -> None:
        """While offline, writes are queued and a missing page raises NotResidentError."""
    def get_status(self) -> ReplicaStatus: ...
    def download_volume(self, on_progress: Callable[[int, int], object] | None = None) -> None:
        """Makes every page resident. It resumes where an earlier call stopped.

        `on_progress` receives the pages done and the page count. Its exception stops the download.
        """
    def revalidate_cache(self) -> None:
        """Makes every unchanged resident page readable offline, also outside the working set."""
    @property
    def is_closed(self) -> bool: ...
    def close(self) -> None:
        """Closes the replica and its connections."""
    def delete(self, *, discard_writes: bool = False) -> None:
        """Closes the replica, releases its leases and deletes its files.

        While the outbox has a write, it raises and stays open, unless `discard_writes` is set.
        """
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class Transaction:
    def execute(self, statement: Statement) -> tuple[list[str], list[_Row], int]:
        """Returns the column names, the rows and the number of changed rows."""
    def commit(self) -> WriteResult: ...
    def rollback(self) -> None: ...

@final
class Watch:
    """Yields the first result, and then each one that differs, until it is closed."""

    def wait_for_rows(self, timeout: float | None = None) -> QueryResult | None:
        """Returns the next result, or None after `timeout` seconds or once the watch is closed.

        While it waits, it uploads the outbox and syncs. An exception does not end the watch.
        """
    def close(self) -> None: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> QueryResult: ...
    def __enter__(self) -> Self: ...
    def __exit__(self, *_exception: object) -> None: ...

@final
class Subscription:
    def wait_for_snapshot(self, timeout: float) -> SyncReport | None:
        """Syncs to the next snapshot, or returns None after `timeout` seconds."""

@final
class QueryResult:
    columns: list[str]
    rows: list[_Row]
    read_token: str
    """Pass it as `based_on` of an edit of these rows."""
    lsn: int
    included_write_count: int
    """The device's unconfirmed writes that the rows reflect."""
    missing_write_count: int
    """Those that they do not, because their pages are not resident."""
    assumed_write_count: int
    """The included writes that have left a constraint check or a trigger to the server."""
    pages_fetched: int
    bytes_down: int
    round_trips: int

@final
class WriteResult:
    status: Literal["read", "queued", "committed"]
    lsn: int
    columns: list[str]
    rows: list[_Row]
    is_truncated: bool
    """Whether `rows` is missing, because a repetition was answered from the outcome record."""
    last_insert_rowid: int | None
    transaction_id: str | None
    is_forced: bool
    """Whether this is a retry that another copy of the replica had applied by force."""
    attempt_count: int

@final
class OutboxWrite:
    transaction_id: str
    state: Literal["queued", "refused", "blocked", "unknown"]
    error: Error | None
    statements: list[str]
    script: dict[str, Any] | None
    """The statements with their parameters, in the form of a script file.

    None for a queued write with a parameter of 16 KiB or more: use `read_write_script`.
    """
    changed_rows: list[tuple[str, dict[str, Any]]]
    """The table and key of each row that it changed on the device, up to 1,000."""
    progress: UploadProgress

@final
class UploadProgress:
    sent_bytes: int
    total_bytes: int

@final
class WriteConflict:
    token: str
    """Identifies the conflict and the values shown. It survives restarts."""
    transaction_id: str
    error: Error
    rows: list[RowConflict]
    blocked_ids: list[str]
    """The writes that wait for the resolution."""

@final
class RowConflict:
    table: str
    key: dict[str, Any]
    cause: Literal["assigned", "side_effect", "read", "failed", "discardable"]
    is_deleted_by_me: bool
    is_deleted_by_them: bool
    is_inserted_by_them: bool
    is_replaced: bool
    columns: list[ColumnConflict]

@final
class ColumnConflict:
    name: str
    base: Any
    """The value before the device's edits."""
    mine: Any
    theirs: Any
    """The committed value."""

@final
class SyncReport:
    lsn: int
    committed: list[tuple[str, int]]
    """The transaction id and LSN of each queued write that was committed."""
    forced: list[tuple[str, int]]
    """The retried writes that another copy of the replica had committed by force."""
    conflicts: list[OutboxWrite]
    """Every write that is refused, blocked or unknown, including earlier ones."""
    failed_pins: list[tuple[str, str]]
    """The name and error message of each pinned query that failed."""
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
    round_trips: int
    """The requests and handshakes of the replica's client so far."""

@final
class Connection:
    """The transaction state of a `lazypage.Connection`."""

    def __new__(cls, replica: Replica, auto_sync: bool) -> Self: ...
    def execute(self, sql: str, parameters: _Parameters) -> StatementResult: ...
    def prefetch_rows(self, sql: str, parameter_rows: Iterable[_Parameters]) -> None: ...
    def execute_batch(self, sql: str) -> None: ...
    def commit(self) -> WriteResult | None: ...
    def run_transaction(self, body: Callable[[], Any]) -> Any: ...
    def list_assigned_numbers(self) -> list[tuple[str, int, int]]: ...
    def rollback(self) -> None: ...
    def is_in_transaction(self) -> bool: ...
    def set_mode(self, mode: _Mode | None) -> None: ...
    def set_begins_implicitly(self, begins_implicitly: bool) -> None: ...
    def set_begins_with_savepoint(self, is_enabled: bool) -> None: ...
    def set_reserves_each_write(self, is_enabled: bool) -> None: ...
    def set_keeps_repeated_reads(self, is_enabled: bool) -> None: ...
    def sync(self) -> SyncReport: ...
    def sync_without_report(self) -> None: ...
    def configure_client(self, timeout: float, refresh_token: Callable[[], str] | None) -> None: ...
    def set_max_staleness(self, seconds: float) -> None: ...
    def set_function(
        self,
        name: str,
        argument_count: int,
        is_deterministic: bool,
        function: Callable[..., Any] | None,
    ) -> None: ...
    def set_aggregate(
        self, name: str, argument_count: int, aggregate_class: Callable[[], Any] | None
    ) -> None: ...
    def set_collation(self, name: str, compare: Callable[[str, str], int] | None) -> None: ...
    def close(self) -> None: ...

@final
class StatementResult:
    columns: list[str]
    declared_types: list[str | None]
    rows: list[_Row]
    is_utf8: bool
    """Whether no value in `rows` is a `NonUtf8Text`."""
    is_truncated: bool
    """Whether the statement returns rows that are not known."""
    transaction_id: str | None
    """The write that the statement has committed or queued."""
    is_insert: bool
    changed_row_count: int | None
    last_insert_rowid: int | None
    needs_lookahead: bool

def open_pooled_replica(
    volume: str,
    path: str | PathLike[str],
    *,
    is_shared: bool,
    is_offline: bool,
    is_root: bool,
    config: str | PathLike[str] | None,
    token: str | None,
    timeout: float,
    refresh_token: Callable[[], str] | None,
    cache_bytes: int | None,
) -> Replica:
    """Opens a replica in this process's pool, on its shared connections to the cluster."""

def get_sqlite_version() -> str: ...
def is_placeholder(rowid: int) -> bool: ...
