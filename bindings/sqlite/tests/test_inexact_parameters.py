"""Offline COMMITs in better-sqlite3, which truncates a traced text and binds a number as a REAL."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from support import EXTENSION, call_function
from test_offline_commits import OfflineTest

KEY = "0b7e3c52-6f1d-4a89-b3c4-5d2e8f90a001"
SIMILAR_KEY = KEY[:-1] + "2"
LARGE_NUMBER = 1_700_000_000_000_001
SCHEMA = f"""CREATE TABLE other (value);
    CREATE TABLE team (id INTEGER PRIMARY KEY);
    CREATE TABLE member (id PRIMARY KEY, role, team_id REFERENCES team ON DELETE CASCADE)
        WITHOUT ROWID;
    CREATE TABLE setting (id PRIMARY KEY ON CONFLICT REPLACE) WITHOUT ROWID;
    CREATE TABLE sample (time INT PRIMARY KEY) WITHOUT ROWID;
    CREATE VIRTUAL TABLE search USING fts5 (body, content = '');
    INSERT INTO team VALUES (1);
    INSERT INTO member VALUES ('{KEY}', 'owner', 1);
    INSERT INTO setting VALUES ('{KEY}');
    INSERT INTO sample VALUES ({LARGE_NUMBER});
    INSERT INTO search (rowid, body) VALUES (1, 'old');"""
INSERT_MEMBER = "INSERT INTO member VALUES (?, 'owner', 1)"
Statement = tuple[object, ...]


class InexactParameterTest(OfflineTest):
    volume_count = 0

    def list_conflict_rows(self, statements: list[Statement], theirs: str) -> Any:
        self.volume_count += 1
        self.open_offline(SCHEMA, str(self.volume_count)).close()
        program = Path(__file__).with_name("run_statements.js")
        uri = self.volume.build_uri("tablet", "&offline=1")
        command = ["node", str(program), str(EXTENSION), uri, json.dumps(statements)]
        subprocess.run(command, env={**os.environ, "SQLITE_USE_URI": "1"}, check=True)
        connection = self.volume.connect("tablet", "&offline=1")
        self.overtake_commits(connection, theirs)
        (conflict,) = call_function(connection, "conflicts")
        return conflict["rows"]

    def assert_listed(self, theirs: str, *statements: Statement) -> None:
        """The conflict of a transaction has rows after `theirs`, and none after another write."""
        transaction = [("BEGIN",), *statements, ("INSERT INTO team VALUES (9)",), ("COMMIT",)]
        with self.subTest(statements=statements):
            self.assertNotEqual(self.list_conflict_rows(transaction, theirs), [])
            unrelated_sql = "INSERT INTO other VALUES (1)"
            self.assertEqual(self.list_conflict_rows(transaction, unrelated_sql), [])

    def test_row_that_is_inserted_again_is_checked(self) -> None:
        insert = (INSERT_MEMBER, KEY)
        for theirs in ("DELETE FROM member", "UPDATE member SET role = 'guest'"):
            self.assert_listed(theirs, ("DELETE FROM member",), insert)
            self.assert_listed(theirs, ("DELETE FROM member WHERE id = ?", KEY), insert)
        self.assert_listed(
            "UPDATE member SET role = 'guest'",
            ("DELETE FROM team",),
            ("INSERT INTO team VALUES (1)",),
            insert,
        )
        self.assert_listed("DELETE FROM setting", ("INSERT INTO setting VALUES (?)", KEY))
        self.assert_listed(
            "DELETE FROM sample",
            ("DELETE FROM sample",),
            ("INSERT INTO sample VALUES (?)", LARGE_NUMBER),
        )

    def test_key_with_the_prefix_of_another_key_is_checked(self) -> None:
        self.assert_listed(
            "UPDATE member SET role = 'guest'",
            (INSERT_MEMBER, SIMILAR_KEY),
            ("UPDATE member SET role = 'owner' WHERE id = ?", KEY),
        )

    def test_search_of_a_contentless_table_is_checked(self) -> None:
        theirs = """INSERT INTO search (search, rowid, body) VALUES ('delete', 1, 'old');
            INSERT INTO search (rowid, body) VALUES (1, 'new')"""
        self.assert_listed(theirs, ("SELECT rowid FROM search('old') LIMIT ?", 10))

    def test_write_that_changes_its_row_reads_no_other_row(self) -> None:
        theirs = "INSERT INTO member VALUES ('theirs', 'guest', 1)"
        for statement in [
            (INSERT_MEMBER, SIMILAR_KEY),
            ("INSERT INTO member SELECT ?, 'owner', 1", SIMILAR_KEY),
            ("UPDATE member SET role = 'guest' WHERE id = ?", KEY),
        ]:
            self.assertEqual(self.list_conflict_rows([statement], theirs), [], statement)
            rows = self.list_conflict_rows([("BEGIN",), statement, ("COMMIT",)], theirs)
            self.assertEqual(rows, [], statement)
