"""Commits in `sqlite3_reset`, whose result Python ignores."""

import sqlite3
import unittest

from support import Volume, call_function, query_value

SCHEMA = """CREATE TABLE note (body); CREATE TABLE other (value);
    CREATE VIRTUAL TABLE search USING fts5 (body)"""
# Python reads one row ahead, so the statement has two.
INSERT_SQL = "INSERT INTO {} VALUES ('a'), ('b') RETURNING {}"


class UnreportedCommitTest(unittest.TestCase):
    def setUp(self) -> None:
        self.volume = Volume(self.id().rsplit(".", 1)[1], SCHEMA)
        self.connection = self.volume.connect("tablet")

    def commit_elsewhere(self) -> None:
        self.volume.run_sql("INSERT INTO other VALUES (1)")

    def assert_committed(self, table: str) -> None:
        self.assertEqual(call_function(self.connection, "sync")["conflicts"], [])
        self.assertEqual(self.volume.run_sql(f"SELECT * FROM {table}")["rows"], [["a"], ["b"]])

    def test_earlier_commit_is_found_at_the_first_step(self) -> None:
        self.commit_elsewhere()
        self.connection.execute(INSERT_SQL.format("note", 1)).close()
        self.assert_committed("note")

    def test_refusal_stays_in_the_outbox_unless_a_step_reports_it(self) -> None:
        self.connection.create_function("commit_elsewhere", 0, self.commit_elsewhere)
        sql = INSERT_SQL.format("note", "commit_elsewhere()")
        with self.assertRaisesRegex(sqlite3.OperationalError, "locked"):
            self.connection.execute(sql).fetchall()
        self.assertEqual(call_function(self.connection, "outbox"), [])
        self.connection.execute(sql).close()
        (conflict,) = call_function(self.connection, "conflicts")
        call_function(self.connection, "resolve", conflict["token"], "mine")
        self.assert_committed("note")

    def test_offline_commit_that_cannot_be_queued_can_be_forced(self) -> None:
        query_value(self.connection, "PRAGMA integrity_check")
        call_function(self.connection, "set_offline", 1)
        self.connection.execute(INSERT_SQL.format("search", 1)).close()
        (write,) = call_function(self.connection, "outbox")
        self.assertEqual(write["state"], "refused")
        call_function(self.connection, "set_offline", 0)
        call_function(self.connection, "retry", write["transaction_id"], 1)
        self.assert_committed("search")
