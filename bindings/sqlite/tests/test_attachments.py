"""A volume beside other databases of its connection, and connections that share a replica."""

import sqlite3
import time
import unittest

from support import Volume, call_function, load_extension, query_value

INSERT_NOTE = "INSERT INTO note VALUES (1)"
INSERT_DRAFT = "INSERT INTO draft VALUES (1)"


class AttachmentTest(unittest.TestCase):
    def setUp(self) -> None:
        self.volume = Volume(self.id().rsplit(".", 1)[1], "CREATE TABLE note AS SELECT 0 AS body")
        self.file_count = 0

    def attach_volume(self, sql: str = "", is_in_memory: bool = False) -> sqlite3.Connection:
        """Returns a connection to a new database, which has run `sql` and attached the volume."""
        load_extension()
        self.file_count += 1
        path = ":memory:" if is_in_memory else self.volume.directory / f"{self.file_count}.db"
        connection = sqlite3.connect(f"file:{path}", uri=True, isolation_level=None)
        self.addCleanup(connection.close)
        connection.executescript(f"{sql}; CREATE TABLE draft (body)")
        connection.execute("ATTACH ? AS volume", [self.volume.build_uri("tablet")])
        return connection

    def assert_refused(self, connection: sqlite3.Connection, sql: str, cause: str) -> None:
        self.assertRaises(sqlite3.OperationalError, connection.executescript, sql)
        self.assertIn(cause, call_function(load_extension(), "last_error")["message"])

    def count_notes(self) -> int:
        return int(self.volume.run_sql("SELECT count(*) FROM note")["rows"][0][0])

    def test_inherited_pragmas_are_refused(self) -> None:
        with self.assertRaises(sqlite3.OperationalError):
            self.attach_volume("PRAGMA locking_mode = EXCLUSIVE")
        for sql, cause in [
            ("PRAGMA locking_mode = EXCLUSIVE; SELECT * FROM note", "EXCLUSIVE"),
            (f"BEGIN; {INSERT_NOTE}; PRAGMA locking_mode = EXCLUSIVE; COMMIT", "EXCLUSIVE"),
            (f"PRAGMA journal_mode = OFF; {INSERT_NOTE}", "OFF"),
            (f"PRAGMA journal_mode = OFF; BEGIN EXCLUSIVE; {INSERT_NOTE}; COMMIT", "OFF"),
        ]:
            self.assert_refused(connection := self.attach_volume(), sql, cause)
            connection.close()
        self.attach_volume("PRAGMA main.locking_mode = EXCLUSIVE").execute(INSERT_NOTE)
        self.assertEqual(self.count_notes(), 2)

    def test_transaction_on_two_databases_has_no_effect(self) -> None:
        large_insert = "INSERT INTO note VALUES (randomblob(5000000))"
        for journal_mode in ["DELETE", "MEMORY", "WAL"]:
            for sql in [INSERT_NOTE, large_insert, "UPDATE note SET body = 0"]:
                connection = self.attach_volume(f"PRAGMA journal_mode = {journal_mode}")
                self.assert_refused(connection, f"BEGIN; {sql}; {INSERT_DRAFT}; COMMIT", "database")
                self.assertEqual(query_value(connection, "SELECT count(*) FROM draft"), 0)
        self.assertEqual(self.count_notes(), 1)

    def test_transaction_on_one_durable_database_commits(self) -> None:
        connection = self.attach_volume("PRAGMA journal_mode = WAL")
        connection.executescript(f"BEGIN IMMEDIATE; {INSERT_DRAFT}; COMMIT")
        connection.executescript("BEGIN; INSERT INTO note SELECT * FROM draft; COMMIT")
        self.attach_volume().executescript(f"BEGIN IMMEDIATE; {INSERT_NOTE}; COMMIT")
        self.assertEqual(self.count_notes(), 3)

    def test_stale_commit_rolls_back_a_database_in_memory(self) -> None:
        for sql in [INSERT_NOTE, "UPDATE note SET body = body"]:
            connection = self.attach_volume(is_in_memory=True)
            self.volume.run_sql(INSERT_NOTE)
            transaction = f"BEGIN; {INSERT_DRAFT}; {sql}; COMMIT"
            self.assertRaisesRegex(sqlite3.Error, "locked", connection.executescript, transaction)
            connection.executescript(transaction)
            self.assertEqual(query_value(connection, "SELECT count(*) FROM draft"), 1)

    def test_busy_timeout_of_an_attached_volume_ends(self) -> None:
        connection, holder = self.attach_volume(), self.volume.connect("tablet")
        connection.execute("PRAGMA busy_timeout = 200")
        holder.execute("BEGIN IMMEDIATE")
        start_time = time.monotonic()
        self.assertRaisesRegex(sqlite3.Error, "locked", connection.execute, INSERT_NOTE)
        self.assertGreaterEqual(time.monotonic() - start_time, 0.2)

    def test_connections_with_a_shared_cache_keep_their_replicas(self) -> None:
        first, second = (self.volume.connect(name, "&cache=shared") for name in "ab")
        first.execute(INSERT_NOTE)
        self.assertEqual([call_function(it, "status")["lsn"] for it in (first, second)], [2, 1])

    def test_connections_agree_on_the_parameter_offline(self) -> None:
        for first, second in [("", "&offline=1"), ("&offline=1", ""), ("&offline=1", "&offline=0")]:
            connection = self.volume.connect("tablet", first)
            self.assertRaises(sqlite3.OperationalError, self.volume.connect, "tablet", second)
            self.volume.connect("tablet", first).close()
            self.assertEqual(call_function(connection, "status")["is_offline"], bool(first))
            connection.close()
