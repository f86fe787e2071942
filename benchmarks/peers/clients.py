"""One adapter per system. Each opens a device's directory and brings it up to date.

A library is imported only in the processes that use it, because Graft's needs another glibc.
"""

import abc
import os
import random
import time
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, ClassVar, Literal, cast

from database import Parameters, Row, Transaction

if TYPE_CHECKING:
    import apsw

MAX_RETRY_DELAY_S = 2


class RefusedError(Exception):
    """Another device committed first."""


class Client(abc.ABC):
    # Imported before the clock starts.
    modules: ClassVar[list[str]]

    @abc.abstractmethod
    def __init__(self, directory: str, variant: str, settings: Mapping[str, str]) -> None: ...

    @abc.abstractmethod
    def run_query(self, sql: str, parameters: Parameters = ()) -> Sequence[Row]: ...

    @abc.abstractmethod
    def commit_transactions(self, transactions: Sequence[Transaction]) -> None:
        """Returns once the server has acknowledged them, or raises `RefusedError`."""

    @abc.abstractmethod
    def close(self) -> None: ...

    def discard_refused_write(self) -> None:
        """Makes another attempt possible after `RefusedError`."""
        raise NotImplementedError(f"{type(self).__name__} raises no RefusedError")

    def run_local_transaction(self, transaction: Transaction) -> None:
        for sql, parameters in [("BEGIN", ()), *transaction, ("COMMIT", ())]:
            self.run_query(sql, parameters)


class LazypageClient(Client):
    """The variant is the write mode. A write is based on the preceding read."""

    modules: ClassVar = ["lazypage"]

    def __init__(self, directory: str, variant: str, settings: Mapping[str, str]) -> None:
        import lazypage

        self.mode = cast(Literal["strict", "checked", "script"], variant)
        self.read_token: str | None = None
        client = lazypage.Client(settings["config"], timeout=120)
        self.replica = client.open_replica("field", directory)
        # The first query of an empty replica syncs it in the same round trip.
        if self.replica.get_status().lsn is not None:
            self.replica.sync()

    def run_query(self, sql: str, parameters: Parameters = ()) -> Sequence[Row]:
        result = self.replica.query(sql, parameters)
        self.read_token = result.read_token
        return result.rows

    def commit_transactions(self, transactions: Sequence[Transaction]) -> None:
        import lazypage

        for transaction in transactions:
            script = [lazypage.Statement(*statement) for statement in transaction]
            read_token, self.read_token = self.read_token, None
            self.replica.execute(script, mode=self.mode, based_on=read_token)

    def close(self) -> None:
        self.replica.close()


class ApswClient(Client):
    connection: "apsw.Connection"

    def open_connection(self, path: str, vfs: str | None = None) -> None:
        import apsw

        self.connection = apsw.Connection(path, vfs=vfs)

    def load_extension(self, path: str) -> None:
        self.open_connection(":memory:")
        self.connection.enable_load_extension(True)
        self.connection.load_extension(path)

    def run_query(self, sql: str, parameters: Parameters = ()) -> Sequence[Row]:
        return self.connection.execute(sql, parameters).fetchall()

    def close(self) -> None:
        self.connection.close(force=True)


class PrimaryClient(ApswClient):
    """Plain SQLite on a server's own file, which keeps its write-ahead log if it has one."""

    modules: ClassVar = ["apsw"]

    def __init__(self, directory: str, variant: str, settings: Mapping[str, str]) -> None:
        import apsw

        self.open_connection(settings["primary"])
        self.connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
        self.run_query("PRAGMA synchronous = OFF; PRAGMA wal_autocheckpoint = 0")

    def commit_transactions(self, transactions: Sequence[Transaction]) -> None:
        for transaction in transactions:
            self.run_local_transaction(transaction)


class GraftClient(ApswClient):
    modules: ClassVar = ["apsw", "sqlite_graft"]

    def __init__(self, directory: str, variant: str, settings: Mapping[str, str]) -> None:
        import sqlite_graft

        is_new = not os.listdir(directory)
        self.load_extension(sqlite_graft.loadable_path())
        self.open_connection("field", vfs="graft")
        self.run_query("PRAGMA journal_mode = MEMORY")
        self.log_id = settings.get("log")
        if self.log_id and is_new:
            self.run_query(f"PRAGMA graft_clone = '{self.log_id}'")
        if self.log_id:
            self.run_query("PRAGMA graft_pull")
        if variant == "full" and is_new:
            self.run_query("PRAGMA graft_hydrate")

    def commit_transactions(self, transactions: Sequence[Transaction]) -> None:
        import apsw

        # A push squashes its commits, and those of different devices are pushed separately.
        for transaction in transactions:
            self.run_local_transaction(transaction)
            try:
                self.run_query("PRAGMA graft_push")
            except apsw.Error as error:
                if "diverged" in str(error):
                    raise RefusedError from error
                raise

    def discard_refused_write(self) -> None:
        """Keeps the cached pages. A pull of many commits can time out on the link."""
        import apsw

        while True:
            try:
                self.run_query(f"PRAGMA graft_clone = '{self.log_id}'")
                self.run_query("PRAGMA graft_pull")
                return
            except apsw.Error as error:
                if "timed out" not in str(error):
                    raise


class TursoClient(Client):
    """The variant is `full`, or the segment size of a partial copy in KiB."""

    modules: ClassVar = ["turso.sync"]

    def __init__(self, directory: str, variant: str, settings: Mapping[str, str]) -> None:
        import turso.sync

        is_new = not os.listdir(directory)
        options = None
        if variant != "full":
            segment_size = int(variant.removesuffix("k")) * 1024
            options = turso.sync.PartialSyncOpts(
                turso.sync.PartialSyncPrefixBootstrap(segment_size),
                segment_size=segment_size,
                # Prefetching makes a cold wake three times slower (journal/decisions/peers.md).
                prefetch=False,
            )
        self.connection = turso.sync.connect(
            f"{directory}/field.db",
            settings["endpoint"],
            partial_sync_experimental=options,
            isolation_level=None,
        )
        if not is_new:
            self.connection.pull()

    def run_query(self, sql: str, parameters: Parameters = ()) -> Sequence[Row]:
        rows: Sequence[Row] = self.connection.execute(sql, parameters).fetchall()
        return rows

    def commit_transactions(self, transactions: Sequence[Transaction]) -> None:
        import turso

        for transaction in transactions:
            self.run_local_transaction(transaction)
        # The server resets connections when its accept queue is full. A push is idempotent.
        while True:
            try:
                self.connection.push()
                return
            except turso.DatabaseError as error:
                if "http error" not in str(error):
                    raise
                time.sleep(random.uniform(0, MAX_RETRY_DELAY_S))

    def close(self) -> None:
        self.connection.close()


class LitestreamClient(ApswClient):
    """The VFS keeps no pages between runs."""

    modules: ClassVar = ["apsw", "litestream_vfs"]

    def __init__(self, directory: str, variant: str, settings: Mapping[str, str]) -> None:
        import litestream_vfs

        self.load_extension(litestream_vfs.loadable_path())
        self.open_connection("field", vfs="litestream")

    def commit_transactions(self, transactions: Sequence[Transaction]) -> None:
        import apsw

        for transaction in transactions:
            self.run_local_transaction(transaction)
        try:
            # Disabling writes uploads the buffer, and reports a failure.
            self.run_query("PRAGMA litestream_write_enabled = 0")
        except apsw.Error as error:
            raise RefusedError from error
        self.run_query("PRAGMA litestream_write_enabled = 1")

    def discard_refused_write(self) -> None:
        self.close()
        self.open_connection("field", vfs="litestream")


CLIENT_TYPES: dict[str, type[Client]] = {
    "lazypage": LazypageClient,
    "graft": GraftClient,
    "turso": TursoClient,
    "litestream": LitestreamClient,
}


def get_client_type(system: str, variant: str) -> type[Client]:
    return PrimaryClient if variant == "primary" else CLIENT_TYPES[system]
