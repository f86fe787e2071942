"""The functions that run scripts: settings, versions, values and uploads."""

import json
import random
import sqlite3
import unittest

from support import Volume, call_function, query_value, run_lazypage

SCHEMA = """
    CREATE TABLE parent (id INTEGER PRIMARY KEY, name CHECK (name <> ''));
    CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (1, 'a'), (2, 'A');
    INSERT INTO child VALUES (1), (2);
    PRAGMA user_version = 5;
"""


class ScriptTest(unittest.TestCase):
    def setUp(self) -> None:
        self.volume = Volume(self.id().rsplit(".", 1)[1], SCHEMA)
        self.connection = self.volume.connect("tablet")

    def assert_refused(self, message: str, function: str, *arguments: object) -> None:
        with self.assertRaisesRegex(sqlite3.Error, message):
            call_function(self.connection, function, *arguments)

    def test_foreign_keys_are_on_until_the_connection_turns_them_off(self) -> None:
        self.assert_refused("FOREIGN KEY", "submit", "INSERT INTO child VALUES (9)")
        self.connection.execute("PRAGMA foreign_keys = OFF")
        for mode, parent_id in [("checked", 1), ("strict", 2)]:
            sql = f"DELETE FROM parent WHERE id = {parent_id}"
            call_function(self.connection, "submit", sql, mode)
        self.assertEqual(self.volume.run_sql("SELECT * FROM child")["rows"], [[1], [2]])

    def test_transaction_runs_again_by_name_unless_its_read_token_has_changed(self) -> None:
        query = "SELECT name FROM parent WHERE id = 1"
        append = "UPDATE parent SET name = name || '{}' WHERE id = 1".format
        for mode, message in [("checked", "Conflict"), ("strict", "StaleSnapshot")]:
            call_function(self.connection, "sync")
            query_value(self.connection, query)
            self.volume.run_sql(append("b"), f"first-{mode}")
            self.assert_refused(message, "submit", append("x"), mode)
            call_function(self.connection, "sync")
            self.volume.run_sql(append("c"), f"second-{mode}")
            result = call_function(self.connection, "run_transaction", append("d"), mode)
            self.assertEqual(result["status"], "committed")

            token = call_function(self.connection, "query", query)["read_token"]
            self.volume.run_sql(append("e"), f"third-{mode}")
            self.assert_refused("Conflict", "run_transaction", append("x"), mode, token)
        self.assertEqual(self.volume.run_sql(query)["rows"], [["abcdebcde"]])
        self.assertEqual(call_function(self.connection, "outbox"), [])

    def test_other_pragmas_of_the_connection_apply(self) -> None:
        self.connection.executescript(
            "PRAGMA case_sensitive_like = ON; PRAGMA ignore_check_constraints = ON"
        )
        result = call_function(
            self.connection, "query", "SELECT id FROM parent WHERE name LIKE 'a'"
        )
        self.assertEqual(result["rows"], [[1]])
        sql = "UPDATE parent SET name = '' WHERE name LIKE 'a'"
        call_function(self.connection, "submit", sql, "script")
        self.assertEqual(self.volume.run_sql("SELECT name FROM parent")["rows"], [[""], ["A"]])
        self.connection.execute("PRAGMA query_only = ON")
        self.assert_refused("readonly", "submit", "DELETE FROM child")

    def test_settings_that_cannot_apply_are_refused(self) -> None:
        self.assert_refused("SqlError", "submit", "PRAGMA foreign_keys = OFF")
        self.connection.execute("CREATE TEMP TABLE unrelated (value)")
        call_function(self.connection, "query", "SELECT * FROM child")
        self.connection.execute("CREATE TEMP TABLE Child (value)")
        self.assert_refused("temporary", "submit", "DELETE FROM child")
        self.connection.executescript("""
            DROP TABLE temp.child;
            CREATE TEMP TRIGGER guard BEFORE DELETE ON child BEGIN SELECT raise(FAIL, 'no'); END""")
        self.assert_refused("temporary", "submit", "DELETE FROM child")

    def test_pragma_that_a_script_would_ignore_refuses_it_until_it_is_reset(self) -> None:
        sql = "INSERT INTO child VALUES (1)"
        for name, value, default in [
            ("max_page_count", 10, 2**32 - 2),
            ("main.Secure_Delete", "FAST", 0),
            ("count_changes", "ON", "OFF"),
            ("short_column_names", 0, 1),
        ]:
            self.connection.execute(f"PRAGMA {name} = {value}")
            for function in ["submit", "queue"]:
                self.assert_refused(name.lower().removeprefix("main."), function, sql)
            self.connection.execute(f"PRAGMA {name} = {default}")
            call_function(self.connection, "submit", sql)
        self.connection.execute("PRAGMA max_page_count = 10")
        result = call_function(self.connection, "query", "SELECT count(*) FROM child")
        self.assertEqual(result["rows"], [[6]])

    def test_old_application_is_stopped(self) -> None:
        run_lazypage("volume", "require-user-version", self.volume.name, 5)
        self.connection = self.volume.connect("old", "&user_version=4")
        self.assert_refused("SchemaOutdated", "submit", "DELETE FROM child")
        self.assertRaises(sqlite3.Error, self.connection.execute, "DELETE FROM child")
        self.assertEqual(call_function(self.connection, "last_error")["error"], "SchemaOutdated")
        current = self.volume.connect("current", "&user_version=5")
        current.execute("DELETE FROM child WHERE parent_id = 1")
        call_function(current, "submit", "DELETE FROM child")

    def test_text_that_is_not_utf8_is_never_altered(self) -> None:
        self.assert_refused("not UTF-8", "submit", b"UPDATE parent SET name = '\xff'")
        script = [{"sql": "UPDATE parent SET name = ?", "parameters": [{"text_hex": "ff41"}]}]
        call_function(self.connection, "submit", json.dumps(script))
        result = call_function(self.connection, "query", "SELECT name FROM parent WHERE id = 1")
        self.assertEqual(result["rows"], [[{"text_hex": "ff41"}]])

    def test_queued_insert_commits_with_the_rowid_that_it_showed(self) -> None:
        query_value(self.connection, "SELECT count(*) FROM parent")
        sql = "INSERT INTO parent (name) VALUES ('mine') RETURNING id"
        rows = call_function(self.connection, "queue", sql)["rows"]
        self.volume.run_sql("INSERT INTO parent (name) VALUES ('theirs')")
        self.assertEqual(len(call_function(self.connection, "sync")["committed"]), 1)
        result = self.volume.run_sql("SELECT id FROM parent WHERE name = 'mine'")
        self.assertEqual(result["rows"], rows)

    def test_later_write_does_not_wait_for_a_background_upload(self) -> None:
        query_value(self.connection, "PRAGMA integrity_check")
        photo = {"hex": random.Random(1).randbytes(2_000_000).hex()}
        script = [{"sql": "INSERT INTO parent VALUES (3, ?)", "parameters": [photo]}]
        call_function(self.connection, "queue", json.dumps(script), None, None, 1)
        progress = call_function(self.connection, "outbox")[0]["progress"]
        self.assertEqual(progress["sent_bytes"], 0)
        self.assertGreaterEqual(progress["total_bytes"], 2_000_000)
        later_id = call_function(self.connection, "queue", "DELETE FROM child")["transaction_id"]
        committed = call_function(self.connection, "sync")["committed"]
        self.assertEqual(len(committed), 2)
        self.assertEqual(min(committed, key=lambda it: it["lsn"])["transaction_id"], later_id)
