"""Placeholders of sequential tables, in a COMMIT that also changes the schema."""

import sqlite3
import unittest

from support import Volume, call_function

STORED_NUMBER = -8999895911573552
SCHEMA = f"""CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
    CREATE TABLE note (id INTEGER PRIMARY KEY, body);
    INSERT INTO note VALUES (1, {STORED_NUMBER})"""


class PlaceholderTest(unittest.TestCase):
    def test_schema_change_stores_no_new_placeholder(self) -> None:
        volume = Volume("schema_change_with_placeholder", SCHEMA)
        connection, placeholder = volume.connect("tablet"), STORED_NUMBER + 1
        for values in [
            f"2, {placeholder}",
            f"{placeholder}, 'rowid'",
            f"2, printf('%.9000c', ' ') || {placeholder}",
        ]:
            with self.subTest(values=values):
                with self.assertRaises(sqlite3.Error):
                    connection.executescript(
                        f"BEGIN; INSERT INTO note VALUES ({values}); PRAGMA user_version = 2; END"
                    )
                self.assertIn(
                    "is a placeholder", call_function(connection, "last_error")["message"]
                )
                connection.rollback()
        connection.execute("CREATE INDEX note_by_body ON note (body)")
        connection.execute("VACUUM")
        self.assertEqual(volume.run_sql("SELECT * FROM note")["rows"], [[1, STORED_NUMBER]])
