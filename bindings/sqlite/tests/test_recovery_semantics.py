"""The recovery of an offline COMMIT does what that COMMIT would do, or leaves a conflict."""

import contextlib
import itertools
import json
import operator
import random
import sqlite3
import string
import unicodedata
from collections.abc import Callable
from typing import Any

from support import call_function
from test_offline_commits import OfflineTest

PARENT_SQL = """CREATE TABLE other (value);
    CREATE TABLE asset (tag {parent}, model UNIQUE, total DEFAULT 0) {options};
    CREATE TABLE fault (tag {child} REFERENCES asset (tag) ON DELETE {action} ON UPDATE {action});
    CREATE TABLE request (old_tag, new_tag);
    CREATE TRIGGER rename_asset AFTER INSERT ON request
        BEGIN UPDATE asset SET tag = new.new_tag WHERE tag = new.old_tag; END;
    INSERT INTO asset (tag, model) VALUES ({0}, 'pump'), ({1}, 'boiler'); {index}"""
# The definition of the key, the table's options, the type of the child's column, three keys, and
# the child's value for the first one.
KEY_KINDS = [
    ("INTEGER PRIMARY KEY", "", "INTEGER", ["7", "9", "8"], "7"),
    ("INTEGER PRIMARY KEY", "", "", ["7", "9", "8"], "'7'"),
    ("REAL UNIQUE", "", "TEXT", ["7", "9", "8"], "'7.0'"),
    ("TEXT PRIMARY KEY", "", "TEXT", ["'a'", "'b'", "'c'"], "'a'"),
    ("TEXT COLLATE NOCASE UNIQUE", "", "TEXT", ["'a'", "'b'", "'c'"], "'A'"),
    ("TEXT COLLATE RTRIM PRIMARY KEY", "WITHOUT ROWID", "", ["'a'", "'b'", "'c'"], "'a '"),
    ("INT PRIMARY KEY", "WITHOUT ROWID", "", ["7", "9", "8"], "'7'"),
]
INSERT = "INSERT INTO asset (tag, model) VALUES"
RENAME = "UPDATE asset SET tag = {2} WHERE tag = {0}"
RESTORE = "UPDATE asset SET tag = {0} WHERE tag = {2}"
# Each removes the first key. Most store it again.
REMOVALS = [
    "DELETE FROM asset WHERE tag = {0}",
    RENAME,
    f"DELETE FROM asset WHERE tag = {{0}}; {INSERT} ({{0}}, 'valve')",
    f"DELETE FROM asset WHERE tag = {{0}}; {INSERT} ({{child}}, 'pump')",
    f"DELETE FROM asset WHERE tag = {{0}}; {INSERT} ({{0}}, iif(random(), 'pump', 'pump'))",
    f"{RENAME}; {INSERT} ({{0}}, 'valve')",
    f"{RENAME}; {RESTORE}",
    f"{RENAME}; UPDATE asset SET tag = {{0}} WHERE tag = {{1}}",
    "REPLACE INTO asset (tag, model) VALUES ({0}, 'valve')",
    "REPLACE INTO asset (tag, model) VALUES ({0}, 'pump')",
    f"REPLACE INTO asset (tag, model) VALUES ({{2}}, 'pump'); {RESTORE}",
    "UPDATE OR REPLACE asset SET tag = {0}, model = 'valve' WHERE tag = {1}",
    "INSERT INTO request VALUES ({0}, {2}), ({2}, {0})",
    f"INSERT INTO request VALUES ({{0}}, {{2}}); {INSERT} ({{0}}, 'valve')",
]
# None removes the first key.
OTHER_WRITES = [
    "UPDATE asset SET total = 1 WHERE tag = {0}",
    "UPDATE asset SET total = 1 WHERE tag = {0}; UPDATE asset SET model = 'valve' WHERE tag = {0}",
    "UPDATE asset SET tag = tag, total = 1 WHERE tag = {0}",
    f"{INSERT} ({{0}}, 'pump') ON CONFLICT DO UPDATE SET total = 1",
    f"DELETE FROM asset WHERE tag = {{1}}; {INSERT} ({{1}}, 'valve')",
    "REPLACE INTO asset (tag, model) VALUES ({1}, 'valve')",
]
ACTIONS = ["CASCADE", "SET NULL", "RESTRICT", "NO ACTION"]
CHILD_QUERY = "SELECT quote(fault.tag), model FROM fault LEFT JOIN asset ON asset.tag = fault.tag"

CUSTOMER_SQL = """CREATE TABLE other (value); CREATE TABLE note (body);
    CREATE TABLE customer (id INTEGER PRIMARY KEY, name TEXT COLLATE {} UNIQUE, total);
    INSERT INTO customer VALUES (1, 'adam', 0), (2, 'eve', 0)"""
SORT_KEYS: list[Callable[[str], Any]] = [
    str.lower,
    str.upper,
    str.casefold,
    str.strip,
    lambda text: unicodedata.normalize("NFD", text),
    lambda text: text.translate(str.maketrans("äöü", "aou")),
    lambda text: (len(text), text),
]


def create_collation(sort_key: Callable[[str], Any]) -> Callable[[str, str], int]:
    return lambda a, b: (sort_key(a) > sort_key(b)) - (sort_key(a) < sort_key(b))


class RecoverySemanticsTest(OfflineTest):
    volume_count = 0

    def open_volume(self, sql: str) -> sqlite3.Connection:
        self.volume_count += 1
        connection = self.open_offline(sql, str(self.volume_count))
        self.addCleanup(connection.close)
        connection.execute("PRAGMA foreign_keys = ON")
        return connection

    def recover_commits(self, connection: sqlite3.Connection) -> Any:
        """Runs the documented recovery. Returns the conflicts that it leaves."""
        for _ in range(3):
            for conflict in call_function(connection, "conflicts"):
                if not conflict["rows"]:
                    with contextlib.suppress(sqlite3.Error):
                        call_function(connection, "resolve", conflict["token"], "mine")
            call_function(connection, "sync")
        return call_function(connection, "conflicts")

    def run_child_race(self, kind_index: int, sql: str, generator: random.Random) -> bool:
        """Returns whether the recovery commits `sql` after another device has added a child."""
        parent, options, child, keys, child_value = KEY_KINDS[kind_index]
        index = generator.choice(["", "CREATE INDEX fault_by_tag ON fault (tag)"])
        definitions = {"parent": parent, "options": options, "child": child, "index": index}
        schema = PARENT_SQL.format(*keys, action=generator.choice(ACTIONS), **definitions)
        mine = f"BEGIN; {sql.format(*keys, child=child_value)}; COMMIT"
        theirs = f"INSERT INTO fault VALUES ({child_value})"
        connection = self.open_volume(schema)
        connection.executescript(mine)
        self.overtake_commits(connection, theirs)
        is_committed = not self.recover_commits(connection)
        connection.close()
        if is_committed:
            self.volume.plain.executescript(f"PRAGMA foreign_keys = ON; {theirs}; {mine}")
            expected = [list(row) for row in self.volume.plain.execute(CHILD_QUERY)]
            self.assertEqual(self.volume.run_sql(CHILD_QUERY)["rows"], expected, schema)
        self.assertEqual(self.volume.run_sql("PRAGMA foreign_key_check")["rows"], [], schema)
        return is_committed

    def test_child_of_a_removed_key_is_listed_or_gets_its_action(self) -> None:
        generator = random.Random(0)
        for kind_index, sql in itertools.product(range(len(KEY_KINDS)), REMOVALS):
            with self.subTest(kind=KEY_KINDS[kind_index], sql=sql):
                self.run_child_race(kind_index, sql, generator)

    def test_child_of_a_kept_key_is_not_listed(self) -> None:
        generator = random.Random(0)
        for kind_index, sql in itertools.product([0, 3, 4, 6], OTHER_WRITES):
            with self.subTest(kind=KEY_KINDS[kind_index], sql=sql):
                self.assertTrue(self.run_child_race(kind_index, sql, generator))

    def test_offline_commit_that_needs_a_replaced_collation_fails(self) -> None:
        for name in ["NOCASE", "RTRIM", "BINARY"]:
            connection = self.open_volume(CUSTOMER_SQL.format(name))
            for index, sort_key in enumerate(SORT_KEYS):
                with self.subTest(name=name, index=index):
                    connection.create_collation(name, create_collation(sort_key))
                    with self.assertRaises(sqlite3.Error):
                        connection.execute("UPDATE customer SET name = 'Öberg' WHERE id = 2")
                    message = call_function(connection, "last_error")["message"]
                    self.assertIn(f"the application's own collation {name}", message)
            self.assertEqual(call_function(connection, "outbox"), [])

    def test_offline_commit_that_does_not_need_it_is_recovered(self) -> None:
        connection = self.open_volume(CUSTOMER_SQL.format("NOCASE"))
        connection.create_collation("NOCASE", create_collation(str.lower))
        connection.execute("UPDATE customer SET total = 5 WHERE id = 2")
        self.overtake_commits(connection, "INSERT INTO other VALUES (1)")
        self.assertEqual(self.recover_commits(connection), [])
        self.assertEqual(self.volume.run_sql("SELECT sum(total) FROM customer")["rows"], [[5]])

    def test_replacement_of_nocase_for_one_other_letter_is_noticed(self) -> None:
        connection = self.open_volume(CUSTOMER_SQL.format("NOCASE"))
        for letter in "ԱŞĞÑѢ":
            letters = string.ascii_uppercase + letter
            sort_key = operator.methodcaller("translate", str.maketrans(letters, letters.lower()))
            connection.create_collation("NOCASE", create_collation(sort_key))
            with self.subTest(letter=letter), self.assertRaises(sqlite3.Error):
                connection.execute("UPDATE customer SET name = ? WHERE id = 2", (letter,))

    def test_script_fails_only_if_it_needs_a_replaced_collation(self) -> None:
        for name in ["NOCASE", "RTRIM", "BINARY"]:
            connection = self.open_volume(CUSTOMER_SQL.format(name))
            call_function(connection, "queue", "UPDATE customer SET name = 'ann' WHERE id = 1")
            for sort_key, function in itertools.product(SORT_KEYS, ["submit", "queue", "query"]):
                connection.create_collation(name, create_collation(sort_key))
                sql = "UPDATE customer SET name = 'Öberg' WHERE id = 2"
                if function == "query":
                    sql = "SELECT id FROM customer WHERE name = 'Öberg'"
                with self.assertRaisesRegex(sqlite3.Error, f"own collation {name}"):
                    call_function(connection, function, sql)
            statement = {"sql": "UPDATE customer SET total = :total WHERE id = 2"}
            script = {"statements": [statement], "parameters": {"total": 5}}
            call_function(connection, "queue", json.dumps(script))
            self.assertEqual(len(call_function(connection, "outbox")), 2)

    def test_read_with_a_replaced_collation_is_listed(self) -> None:
        for table in ["customer", "customer NOT INDEXED"]:
            connection = self.open_volume(CUSTOMER_SQL.format("NOCASE"))
            connection.create_collation("NOCASE", create_collation(str.lower))
            connection.executescript(
                f"""BEGIN; SELECT id FROM {table} WHERE name = 'öberg';
                INSERT INTO note VALUES ('no such customer'); COMMIT"""
            )
            self.overtake_commits(connection, "INSERT INTO customer (name) VALUES ('Öberg')")
            (conflict,) = self.recover_commits(connection)
            self.assertEqual({row["cause"] for row in conflict["rows"]}, {"read", "discardable"})
