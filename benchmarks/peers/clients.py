"""One adapter per system. Each opens a device's directory and brings it up to date.

`query` reads rows. `commit` returns once the server has acknowledged the transactions, or raises
`RefusedError`, after which `recover` makes another attempt possible.
"""

import os
import urllib.parse


class RefusedError(Exception):
    """Another device committed first."""


def run_transaction(connection, statements):
    connection.execute("BEGIN")
    for sql, parameters in statements:
        connection.execute(sql, parameters)
    connection.execute("COMMIT")


def load_extension(path):
    import apsw

    loader = apsw.Connection(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(path)
    return apsw


class LazypageClient:
    """The variant is the write mode. A write is based on the preceding read."""

    def __init__(self, directory, variant, settings):
        import lazypage

        self.lazypage, self.mode, self.read_token = lazypage, variant, None
        client = lazypage.Client(settings["config"], timeout=120)
        self.replica = client.open_replica("field", directory)
        # The first query of an empty replica syncs it in the same round trip.
        if self.replica.get_status().lsn is not None:
            self.replica.sync()

    def query(self, sql, parameters=()):
        result = self.replica.query(sql, parameters)
        self.read_token = result.read_token
        return result.rows

    def commit(self, transactions):
        for statements in transactions:
            script = [self.lazypage.Statement(*statement) for statement in statements]
            read_token, self.read_token = self.read_token, None
            self.replica.execute(script, mode=self.mode, based_on=read_token)

    def close(self):
        self.replica.close()


class GraftClient:
    def __init__(self, directory, variant, settings):
        import sqlite_graft

        is_new = not os.listdir(directory)
        self.apsw = load_extension(sqlite_graft.loadable_path())
        self.connection = self.apsw.Connection("field", vfs="graft")
        self.query("PRAGMA journal_mode = MEMORY")
        self.log = settings.get("log")
        if self.log and is_new:
            self.recover()
        elif self.log:
            self.query("PRAGMA graft_pull")
        if variant == "full" and is_new:
            self.query("PRAGMA graft_hydrate")

    def query(self, sql, parameters=()):
        return self.connection.execute(sql, parameters).fetchall()

    def commit(self, transactions):
        # A push squashes its commits, and those of different devices are pushed separately.
        for statements in transactions:
            run_transaction(self.connection, statements)
            try:
                self.query("PRAGMA graft_push")
            except self.apsw.Error as error:
                if "diverged" in str(error):
                    raise RefusedError from error
                raise

    def recover(self):
        """Drops the unpushed commit, and keeps the cached pages."""
        self.query(f"PRAGMA graft_clone = '{self.log}'")
        self.query("PRAGMA graft_pull")

    def close(self):
        self.connection.close()


class TursoClient:
    """The variant is `full`, or the segment size of a partial copy in KiB."""

    def __init__(self, directory, variant, settings):
        import turso.sync

        is_new = not os.listdir(directory)
        options = None
        if variant != "full":
            segment_size = int(variant.removesuffix("k")) * 1024
            options = turso.sync.PartialSyncOpts(
                turso.sync.PartialSyncPrefixBootstrap(segment_size),
                segment_size=segment_size,
                # Prefetching makes a cold wake three times slower (journal/peers.md).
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

    def query(self, sql, parameters=()):
        return self.connection.execute(sql, parameters).fetchall()

    def commit(self, transactions):
        for statements in transactions:
            run_transaction(self.connection, statements)
        self.connection.push()

    def close(self):
        self.connection.close()


class LitestreamClient:
    """The VFS keeps no pages between runs. The variant `primary` is the replicated file itself."""

    def __init__(self, directory, variant, settings):
        import apsw
        import litestream_vfs

        self.apsw = apsw
        if variant == "primary":
            self.connection = apsw.Connection(settings["primary"])
            self.query("PRAGMA synchronous = OFF")
        else:
            load_extension(litestream_vfs.loadable_path())
            self.connection = apsw.Connection("field", vfs="litestream")

    def query(self, sql, parameters=()):
        return self.connection.execute(sql, parameters).fetchall()

    def commit(self, transactions):
        for statements in transactions:
            run_transaction(self.connection, statements)
        try:
            # Disabling writes uploads the buffer, and reports a failure.
            self.query("PRAGMA litestream_write_enabled = 0")
        except self.apsw.Error as error:
            raise RefusedError from error
        self.query("PRAGMA litestream_write_enabled = 1")

    def recover(self):
        self.connection.close(force=True)
        self.connection = self.apsw.Connection("field", vfs="litestream")

    def close(self):
        self.connection.close(force=True)


def build_environment(system, directory, settings):
    """Returns the variables that configure an extension. Go reads them when the process starts."""
    if system == "graft":
        return {
            "AWS_ENDPOINT": settings["endpoint"],
            "AWS_ENDPOINT_URL": settings["endpoint"],
            "GRAFT_DATA_DIR": directory,
            "GRAFT_REMOTE__TYPE": "s3_compatible",
            "GRAFT_REMOTE__BUCKET": settings["bucket"],
        }
    if system == "litestream":
        query = urllib.parse.urlencode({"endpoint": settings["endpoint"], "region": "us-east-1"})
        return {
            "LITESTREAM_REPLICA_URL": f"s3://{settings['bucket']}/field?{query}",
            "LITESTREAM_WRITE_ENABLED": "true",
            # `commit` uploads at once instead.
            "LITESTREAM_SYNC_INTERVAL": "1h",
            "LITESTREAM_BUFFER_PATH": f"{directory}/buffer",
        }
    return {}


CLIENTS = {
    "lazypage": LazypageClient,
    "graft": GraftClient,
    "turso": TursoClient,
    "litestream": LitestreamClient,
}
# Imported before the clock starts.
MODULES = {
    "lazypage": ["lazypage"],
    "graft": ["apsw", "sqlite_graft"],
    "turso": ["turso.sync"],
    "litestream": ["apsw", "litestream_vfs"],
}
