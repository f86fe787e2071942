"""The extension in Python's sqlite3 module, the sqlite3 shell and better-sqlite3."""

import os
import sqlite3
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import EXTENSION, Volume, call_function, load_extension, query_value, run_lazypage

SQLITE_BUSY_SNAPSHOT = 517
INCREMENT = "UPDATE job SET counter = counter + 1 WHERE id = 1"
READ_COUNTER = "SELECT counter FROM job WHERE id = 1"


class VolumeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.volume = Volume(self.id().rsplit(".", 1)[1])

    def assert_content(self, *statements: str) -> None:
        """Compares a new replica with plain SQLite after `statements`."""
        for statement in statements:
            self.volume.plain.execute(statement)
        connection = self.volume.connect("verifier")
        self.assertEqual(query_value(connection, "PRAGMA integrity_check"), "ok")
        self.assertTrue(list(connection.iterdump()) == list(self.volume.plain.iterdump()))

    def assert_fails(self, kind: str, connection: sqlite3.Connection, sql: str) -> sqlite3.Error:
        with self.assertRaises(sqlite3.Error) as failure:
            connection.execute(sql).fetchall()
        self.assertEqual(call_function(connection, "last_error")["error"], kind)
        return failure.exception

    def run_shell(self, replica: str, *commands: str) -> subprocess.CompletedProcess[str]:
        setup = [f".load {EXTENSION}", f".open {self.volume.build_uri(replica)}"]
        script = "\n".join([*setup, *commands])
        return subprocess.run(["sqlite3"], input=script, text=True, capture_output=True)


class PythonTest(VolumeTest):
    def test_reads_lazily(self) -> None:
        connection = self.volume.connect("tablet")
        sql = "SELECT note FROM job WHERE id = 12345"
        self.assertEqual(query_value(connection, sql), query_value(self.volume.plain, sql))
        status = call_function(connection, "status")
        self.assertLess(status["pages_fetched"], status["page_count"] / 20)

    def test_query_fetches_its_scattered_pages_in_one_round_trip(self) -> None:
        connection = self.volume.connect("tablet")
        query_value(connection, READ_COUNTER)
        sql = "SELECT count(note) FROM job WHERE id IN (SELECT value * ? FROM json_each(?))"
        round_trip_count = call_function(connection, "status")["round_trips"]
        self.assertEqual(query_value(connection, sql, 900, str(list(range(1, 21)))), 20)
        # A slow reply can be hedged.
        self.assertLess(call_function(connection, "status")["round_trips"], round_trip_count + 5)
        connection.create_function("local_only", 1, abs)
        sql = sql.replace("value *", "local_only(value) *")
        self.assertEqual(query_value(connection, sql, 777, str(list(range(1, 21)))), 20)

    def test_prefetch_makes_a_query_readable_offline(self) -> None:
        connection = self.volume.connect("tablet")
        sql = "SELECT count(note) FROM job WHERE id % 2 AND id BETWEEN 5001 AND 6000"
        call_function(connection, "prefetch", sql)
        call_function(connection, "set_offline", 1)
        self.assertEqual(query_value(connection, sql), 500)
        self.assert_fails("NotResident", connection, "SELECT note FROM job WHERE id = 15000")

    def test_stale_commit_is_busy_snapshot_and_a_retry_succeeds(self) -> None:
        first, second = self.volume.connect("first"), self.volume.connect("second")
        first.execute(INCREMENT)
        error = self.assert_fails("StaleSnapshot", second, INCREMENT)
        self.assertEqual(error.sqlite_errorcode, SQLITE_BUSY_SNAPSHOT)
        second.execute(INCREMENT)
        self.assertEqual(query_value(first, READ_COUNTER), 1)
        report = call_function(first, "sync")
        self.assertEqual((report["lsn"], report["conflicts"]), (3, []))
        self.assertEqual(query_value(first, READ_COUNTER), 2)
        self.assert_content(INCREMENT, INCREMENT)

    def test_transaction_keeps_its_snapshot_across_a_sync(self) -> None:
        connection = self.volume.connect("tablet")
        connection.execute("BEGIN")
        self.assertEqual(query_value(connection, READ_COUNTER), 0)
        self.volume.run_sql("UPDATE job SET counter = 5 WHERE id = 9000")
        call_function(connection, "sync")
        self.assertEqual(query_value(connection, "SELECT sum(counter) FROM job"), 0)
        connection.execute("COMMIT")
        self.assertEqual(query_value(connection, "SELECT sum(counter) FROM job"), 5)

    def test_commits_while_a_cursor_is_open(self) -> None:
        connection = self.volume.connect("tablet")
        connection.execute("PRAGMA cache_size = 5")
        for (job_id,) in connection.execute("SELECT id FROM job WHERE id % 4000 = 0"):
            connection.execute("UPDATE job SET counter = 1 WHERE id = ?", [job_id])
        self.assert_content("UPDATE job SET counter = 1 WHERE id % 4000 = 0")

    def test_offline_write_survives_reopening(self) -> None:
        connection = self.volume.connect("tablet")
        query_value(connection, READ_COUNTER)
        call_function(connection, "set_offline", 1)
        connection.execute(INCREMENT)
        connection.execute(INCREMENT)
        connection.close()
        connection = self.volume.connect("tablet", "&offline=1")
        self.assertEqual(query_value(connection, READ_COUNTER), 2)
        self.assertEqual(call_function(connection, "status")["queued_write_count"], 2)
        connection.close()
        self.volume.connect("tablet")
        self.assert_content(INCREMENT, INCREMENT)

    def test_plain_sql_sees_queued_scripts(self) -> None:
        connection = self.volume.connect("tablet")
        query_value(connection, READ_COUNTER)
        call_function(connection, "set_offline", 1)
        self.assertEqual(call_function(connection, "submit", INCREMENT)["status"], "queued")
        self.assertEqual(query_value(connection, READ_COUNTER), 1)

    def test_submits_scripts_with_a_read_token(self) -> None:
        connection = self.volume.connect("tablet")
        token = call_function(connection, "query", READ_COUNTER)["read_token"]
        self.volume.run_sql(INCREMENT)
        with self.assertRaisesRegex(sqlite3.Error, "Conflict"):
            call_function(connection, "submit", INCREMENT, "script", token)
        result = call_function(connection, "submit", f"{INCREMENT} RETURNING counter", "script")
        self.assertEqual((result["status"], result["rows"]), ("committed", [[2]]))
        self.assertEqual(query_value(connection, READ_COUNTER), 2)

    def test_recreated_volume_is_an_error_and_then_a_reset(self) -> None:
        connection = self.volume.connect("tablet")
        connection.execute(INCREMENT)
        run_lazypage("volume", "delete", self.volume.name)
        run_lazypage("import", self.volume.directory / "plain.db", self.volume.name)
        self.assert_fails("VolumeRecreated", connection, "SELECT lazypage_sync()")
        call_function(connection, "sync")
        self.assertEqual(query_value(connection, READ_COUNTER), 0)

    def test_wal_and_exclusive_locking_pragmas_lose_no_commit(self) -> None:
        connection = self.volume.connect("tablet")
        self.assertEqual(query_value(connection, "PRAGMA locking_mode = EXCLUSIVE"), "normal")
        self.assertEqual(query_value(connection, "PRAGMA journal_mode = WAL"), "delete")
        statements = [INCREMENT, INCREMENT, "DELETE FROM job WHERE id > 50", "VACUUM"]
        for statement in statements:
            connection.execute(statement)
        self.assert_content(*statements)

    def test_new_volume_takes_its_page_size(self) -> None:
        for page_size in [512, 65536]:
            self.volume.name, replica = f"page_size_{page_size}", str(page_size)
            run_lazypage("volume", "create", self.volume.name, "--page-size", page_size)
            connection = self.volume.connect(replica)
            connection.execute("CREATE TABLE item AS SELECT 7")
            with self.assertRaisesRegex(sqlite3.Error, "export the volume"):
                connection.execute("PRAGMA page_size = 8192")
            result = self.volume.run_sql("SELECT * FROM item, pragma_page_size", f"other-{replica}")
            self.assertEqual(result["rows"], [[7, page_size]])

    def test_names_the_cause_of_a_failed_open(self) -> None:
        for uri, kind in [
            (f"file:{self.volume.name}?vfs=lazypage", "InvalidArgument"),
            (f"file:absent?vfs=lazypage&replica={self.volume.directory}/absent", "VolumeNotFound"),
        ]:
            loader = load_extension()
            with self.assertRaises(sqlite3.OperationalError):
                sqlite3.connect(uri, uri=True)
            self.assertEqual(call_function(loader, "last_error")["error"], kind)


class SecondOpenerTest(VolumeTest):
    def test_connections_of_one_process_wait_for_each_other(self) -> None:
        def increment_counter(statements: str) -> None:
            connection = self.volume.connect("tablet")
            connection.execute("PRAGMA busy_timeout = 600000")
            for _ in range(10):
                connection.executescript(statements)

        load_extension()
        transaction = f"BEGIN IMMEDIATE; {READ_COUNTER}; {INCREMENT}; COMMIT"
        submission = f"SELECT lazypage_submit('{INCREMENT}')"
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(increment_counter, [transaction, transaction, INCREMENT, submission]))
        self.assert_content(*[INCREMENT] * 40)

    def test_begin_immediate_holds_the_lock_until_the_transaction_ends(self) -> None:
        first, second = self.volume.connect("tablet"), self.volume.connect("tablet")
        second.execute("PRAGMA busy_timeout = 0")
        for ending in ["COMMIT", "ROLLBACK"]:
            first.execute("BEGIN IMMEDIATE")
            error = self.assert_fails("ReplicaLocked", second, "BEGIN IMMEDIATE")
            self.assertEqual(error.sqlite_errorcode, sqlite3.SQLITE_BUSY)
            self.assert_fails("ReplicaLocked", second, f"SELECT lazypage_submit('{INCREMENT}')")
            query_value(second, READ_COUNTER)
            first.execute(INCREMENT)
            # An open cursor keeps SQLite's read lock after the transaction.
            cursor = first.execute("SELECT id FROM job")
            first.execute(ending)
            second.execute(INCREMENT)
            cursor.close()
        self.assert_content(*[INCREMENT] * 3)

    def test_other_processes_get_a_lock_error_until_the_writer_is_killed(self) -> None:
        program = f"""
import sqlite3, support
support.load_extension()
connection = sqlite3.connect({self.volume.build_uri("tablet")!r}, uri=True, isolation_level=None)
while True:
    connection.execute("UPDATE job SET counter = counter + 1 WHERE id % 1000 = 1")
    print(support.call_function(connection, "sync")["lsn"], flush=True)
"""
        with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as writer:
            assert writer.stdout is not None
            try:
                self.assertEqual(int(writer.stdout.readline()), 2)
                with self.assertRaisesRegex(sqlite3.OperationalError, "locked"):
                    self.volume.connect("tablet")
                self.assertEqual(
                    call_function(load_extension(), "last_error")["error"], "ReplicaLocked"
                )
                self.assertIn("locked", self.run_shell("tablet").stderr)
                self.assertEqual(
                    self.volume.run_sql("SELECT 1", "tablet")["error"], "ReplicaLocked"
                )
            finally:
                writer.kill()
            acknowledged_lsn = max([2, *map(int, writer.stdout)])
        lsn = call_function(self.volume.connect("tablet"), "status")["lsn"]
        self.assertGreaterEqual(lsn, acknowledged_lsn)
        self.assert_content(f"UPDATE job SET counter = {lsn - 1} WHERE id % 1000 = 1")


class OtherHostTest(VolumeTest):
    def test_shell(self) -> None:
        commands = [f"{INCREMENT};", f"{READ_COUNTER};", "SELECT lazypage_sync() ->> 'lsn';"]
        result = self.run_shell("tablet", *commands)
        self.assertEqual((result.stdout, result.stderr), ("1\n2\n", ""))
        self.assert_content(INCREMENT)

    def test_better_sqlite3(self) -> None:
        program = Path(__file__).with_name("better_sqlite3.js")
        uris = [self.volume.build_uri(replica) for replica in ["first", "second"]]
        environment = {**os.environ, "SQLITE_USE_URI": "1"}
        subprocess.run(["node", program, EXTENSION, *uris], env=environment, check=True)
        self.assert_content(INCREMENT, INCREMENT)
