"""Offline COMMITs that another commit has overtaken, and conflicts."""

import os
import random
import sqlite3
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from support import Volume, call_function, query_value, run_lazypage

SCHEMA = """
    CREATE TABLE other (value);
    CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT, code UNIQUE, amount REAL, body);
    CREATE TABLE task (job_id REFERENCES job ON DELETE CASCADE, body);
    CREATE TABLE "odd ""name" (
        body, size AS (length(body)), kind AS (typeof(body)) STORED, rowid TEXT PRIMARY KEY
    );
    CREATE TABLE pair (body, a TEXT COLLATE NOCASE, b, PRIMARY KEY (b DESC, a)) WITHOUT ROWID;
    CREATE TABLE audit (id INTEGER PRIMARY KEY, job_id);
    CREATE INDEX job_by_body ON job (body);
    CREATE TRIGGER on_update AFTER UPDATE ON job
        BEGIN INSERT INTO audit (job_id) VALUES (new.id); END;
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 300)
    INSERT INTO job SELECT n, n, n, printf('%.*c', n * n % 1500, 'x') FROM series;
    INSERT INTO task SELECT id, body FROM job;
    INSERT INTO "odd ""name" SELECT body, id FROM job;
    INSERT INTO pair SELECT body, 'k' || id, id % 7 FROM job;
    ALTER TABLE task ADD COLUMN is_done DEFAULT 0;
"""
TABLES = ["job", "task", '"odd ""name"', "pair", "audit"]
STATEMENTS = [
    "INSERT INTO job (code, amount, body) VALUES (:unique, :key, :value)",
    "INSERT INTO task SELECT id, :value, 1 FROM job WHERE id BETWEEN :key AND :key + 20",
    'INSERT OR REPLACE INTO "odd ""name" VALUES (:value, :key)',
    "INSERT OR REPLACE INTO pair VALUES (:value, 'K' || :key, :key % 7)",
    "UPDATE job SET body = :value, amount = amount / 3 WHERE id BETWEEN :key AND :key + 5",
    "UPDATE task SET is_done = is_done + 1 WHERE job_id % 50 = :key % 50",
    'UPDATE "odd ""name" SET rowid = :unique WHERE rowid = :key',
    "UPDATE pair SET body = :value WHERE a LIKE 'k' || (:key % 30) || '_'",
    "UPDATE pair SET b = :unique WHERE a = 'k' || :key",
    # These keep the length, so that only an overflow page may change.
    "UPDATE task SET body = substr(body, 2) || 'y' WHERE job_id = :key AND typeof(body) = 'text'",
    """UPDATE "odd ""name" SET body = substr(body, 2) || 'y' WHERE rowid = :key""",
    "DELETE FROM job WHERE id BETWEEN :key AND min(:key + 10, 300)",
    "DELETE FROM pair WHERE b = :key % 7 AND length(body) % 3 = 0",
]


def read_tables(connection: sqlite3.Connection) -> list[Any]:
    connection.text_factory = lambda text: ("text", text)
    selections = [f"{'' if table == 'pair' else '_rowid_,'} * FROM {table}" for table in TABLES]
    return [repr(connection.execute(f"SELECT {it}").fetchall()) for it in selections]


class OfflineTest(unittest.TestCase):
    def open_offline(self, sql: str, suffix: str = "") -> sqlite3.Connection:
        """Creates a volume, and returns a connection that has all its pages."""
        self.volume = Volume(self.id().rsplit(".", 1)[1] + suffix, sql)
        connection = self.volume.connect("tablet")
        query_value(connection, "PRAGMA integrity_check")
        call_function(connection, "set_offline", 1)
        connection.close()
        return self.volume.connect("tablet", "&offline=1")

    def overtake_commits(self, connection: sqlite3.Connection, sql: str) -> Any:
        """Commits `sql` on another device, syncs, and returns the refused writes."""
        self.assertEqual(self.volume.run_sql(sql)["status"], "committed")
        call_function(connection, "set_offline", 0)
        return call_function(connection, "sync")["conflicts"]

    def retry_all(self, connection: sqlite3.Connection, is_forced: bool = False) -> None:
        while refused := call_function(connection, "sync")["conflicts"]:
            new_id = call_function(connection, "retry", refused[0]["transaction_id"], is_forced)
            outbox = call_function(connection, "sync")["conflicts"]
            self.assertEqual([it for it in outbox if it.items() >= new_id.items()], [])

    def resolve_all(self, connection: sqlite3.Connection) -> list[Any]:
        """Keeps this device's values in every conflict. Returns the renumbered rows."""
        renumbered = []
        for _ in range(4):
            for conflict in call_function(connection, "conflicts"):
                result = call_function(connection, "resolve", conflict["token"], "mine")
                renumbered += [(it["table"], it["old"], it["new"]) for it in result["renumbered"]]
            call_function(connection, "sync")
        self.assertEqual(call_function(connection, "outbox"), [])
        return renumbered


class OfflineCommitTest(OfflineTest):
    def test_random_transactions_are_retried_exactly(self) -> None:
        prefixes = [
            "PRAGMA page_size = 512;",
            "PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL;",
            "PRAGMA page_size = 512; PRAGMA encoding = 'UTF-16be';",
            "",
        ]
        for seed, prefix in enumerate(prefixes * 2):
            with self.subTest(seed=seed):
                self.run_random_transactions(seed, self.open_offline(prefix + SCHEMA, str(seed)))

    def run_random_transactions(self, seed: int, connection: sqlite3.Connection) -> None:
        generator = random.Random(seed)
        connections = [connection, self.volume.plain]
        for each in connections:
            each.execute("PRAGMA foreign_keys = ON")
        for transaction_index in range(25):
            statements: list[tuple[str, dict[str, Any]]] = [("BEGIN", {})]
            for index in range(generator.choice([1, 1, 2, 5])):
                size = generator.choice([0, 3, 400, 5000])
                values = [None, -(2**40), 0.1, "é" * size, generator.randbytes(size), 2**63 - 1]
                parameters = {
                    "key": generator.randint(1, 300),
                    "unique": 1000 + 10 * transaction_index + index,
                    "value": generator.choice(values),
                }
                statements.append((generator.choice(STATEMENTS), parameters))
            for sql, parameters in [*statements, ("COMMIT", {})]:
                for each in connections:
                    each.execute(sql, parameters)
        refused = self.overtake_commits(connection, "INSERT INTO other VALUES (1)")
        self.assertEqual(refused[0]["error"], "StaleSnapshot")
        self.retry_all(connection)
        verifier = self.volume.connect("verifier")
        self.assertEqual(query_value(verifier, "PRAGMA integrity_check"), "ok")
        self.assertTrue(read_tables(verifier) == read_tables(self.volume.plain))

    def test_incremental_blob_write_and_text_that_is_not_utf8(self) -> None:
        for auto_vacuum in ["NONE", "FULL"]:
            connection = self.open_offline(
                f"""PRAGMA auto_vacuum = {auto_vacuum}; CREATE TABLE other (value);
                CREATE TABLE photo (id INTEGER PRIMARY KEY, body);
                INSERT INTO photo VALUES (1, zeroblob(50000))""",
                auto_vacuum,
            )
            with connection.blobopen("photo", "body", 1) as blob:
                blob.seek(40000)
                blob.write(b"ab")
            connection.execute("INSERT INTO photo VALUES (2, CAST(x'ff41' AS TEXT))")
            self.overtake_commits(connection, "INSERT INTO other VALUES (1)")
            self.retry_all(connection)
            sql = """SELECT typeof(body), hex(substr(CAST(body AS BLOB), iif(id = 1, 40001, 1), 2))
                FROM photo"""
            self.assertEqual(self.volume.run_sql(sql)["rows"], [["blob", "6162"], ["text", "FF41"]])

    def test_taken_hidden_rowid_is_a_conflict_until_it_is_forced(self) -> None:
        connection = self.open_offline("CREATE TABLE note (id TEXT PRIMARY KEY, body)")
        connection.execute("INSERT INTO note VALUES ('a', 1)")
        connection.execute("UPDATE note SET body = 2")
        refused = self.overtake_commits(connection, "INSERT INTO note VALUES ('b', 1)")
        self.assertEqual(refused[0]["script"]["statements"][0]["parameters"][:2], ["a", 1])
        call_function(connection, "retry", refused[0]["transaction_id"])
        self.assertEqual(call_function(connection, "sync")["conflicts"][0]["error"], "Conflict")
        self.retry_all(connection, is_forced=True)
        self.assertEqual(self.volume.run_sql("SELECT * FROM note")["rows"], [["b", 1], ["a", 2]])

    def test_taken_rowids_are_replaced_and_foreign_keys_and_later_commits_follow(self) -> None:
        connection = self.open_offline("""
            CREATE TABLE "j""ob" (id INTEGER PRIMARY KEY AUTOINCREMENT, name,
                next REFERENCES "j""ob");
            CREATE TABLE detail (id INTEGER PRIMARY KEY REFERENCES "j""ob", body);
            CREATE TABLE note (id TEXT PRIMARY KEY, detail_id REFERENCES detail, body);
            CREATE TABLE tag (job_id TEXT REFERENCES "j""ob", name);
            CREATE TABLE link (job_id REFERENCES "j""ob", name, PRIMARY KEY (job_id, name))
                WITHOUT ROWID;
            INSERT INTO "j""ob" VALUES (40, 'old', NULL); INSERT INTO tag VALUES (40, 'moved')""")
        connection.executescript("""
            BEGIN;
            INSERT INTO "j""ob" (name) VALUES ('a'), ('b'), ('gone');
            UPDATE "j""ob" SET next = 41 WHERE id = 40;
            INSERT INTO detail VALUES (41, 'mine');
            COMMIT;
            INSERT INTO note VALUES ('x', 41, 'draft');
            INSERT INTO link VALUES (42, 'kept'), (41, 'gone');
            UPDATE note SET body = 'final';
            UPDATE tag SET job_id = 42;
            UPDATE "j""ob" SET name = 'A' WHERE id = 41;
            DELETE FROM link WHERE name = 'gone';
            DELETE FROM "j""ob" WHERE id = 43""")
        self.overtake_commits(
            connection,
            """INSERT INTO "j""ob" (name) VALUES ('theirs'), ('theirs');
            INSERT INTO detail VALUES (41, 'theirs');
            INSERT INTO note VALUES ('y', 41, 'theirs')""",
        )
        expected = [('j"ob', 41, 44), ('j"ob', 42, 45), ("note", 1, 2)]
        self.assertEqual(self.resolve_all(connection), expected)
        for table, rows in {
            '"j""ob"': "40 old 44, 41 theirs None, 42 theirs None, 44 A None, 45 b None",
            "detail": "41 theirs, 44 mine",
            "note": "y 41 theirs, x 44 final",
            "tag": "45 moved",
            "link": "45 kept",
        }.items():
            actual = self.volume.run_sql(f"SELECT * FROM {table}")["rows"]
            self.assertEqual(", ".join(" ".join(map(str, row)) for row in actual), rows)

    def test_renumbering_repeats_and_does_not_overwrite_another_change(self) -> None:
        connection = self.open_offline(
            """CREATE TABLE job (id INTEGER PRIMARY KEY, name, next REFERENCES job);
            INSERT INTO job VALUES (7, 'old', NULL)"""
        )
        connection.executescript("""BEGIN; INSERT INTO job (name) VALUES ('mine');
            UPDATE job SET name = 'edited', next = 8 WHERE id = 7; COMMIT""")
        insert_sql = "INSERT INTO job (name) VALUES ('theirs')"
        self.overtake_commits(connection, insert_sql)
        (conflict,) = call_function(connection, "conflicts")
        call_function(connection, "resolve", conflict["token"], "mine")
        self.overtake_commits(connection, f"{insert_sql}; UPDATE job SET name = 'x' WHERE id = 7")
        (conflict,) = call_function(connection, "conflicts")
        call_function(connection, "resolve", conflict["token"], "mine")
        call_function(connection, "sync")
        (conflict,) = call_function(connection, "conflicts")
        self.assertEqual(conflict["rows"][0]["columns"][0]["theirs"], "x")
        self.resolve_all(connection)
        rows = self.volume.run_sql("SELECT * FROM job WHERE name <> 'theirs'")["rows"]
        self.assertEqual(rows, [[7, "edited", 10], [10, "mine", None]])

    def test_ambiguous_number_and_chosen_key_need_force(self) -> None:
        schema = "CREATE TABLE job (id INTEGER PRIMARY KEY, name); CREATE TABLE log (job_id)"
        for index, (sql, rival_id, expected) in enumerate(
            [
                (
                    "INSERT INTO job VALUES (NULL, 'mine'); INSERT INTO log VALUES (1)",
                    1,
                    [[1, "theirs"], [2, "mine"]],
                ),
                (
                    "INSERT INTO job VALUES (700, 'mine'); INSERT INTO job VALUES (NULL, 'later')",
                    700,
                    [[700, "mine"], [701, "later"]],
                ),
            ]
        ):
            connection = self.open_offline(schema, str(index))
            connection.executescript(sql)
            self.overtake_commits(connection, f"INSERT INTO job VALUES ({rival_id}, 'theirs')")
            with self.assertRaises((sqlite3.Error, AssertionError)):
                self.resolve_all(connection)
            self.assertEqual(self.volume.run_sql("SELECT name FROM job")["rows"], [["theirs"]])
            self.retry_all(connection, is_forced=True)
            self.assertEqual(self.volume.run_sql("SELECT * FROM job")["rows"], expected)

    def test_conflict_shows_three_values_and_is_resolved(self) -> None:
        for name, resolution, expected in [
            ("mine", "mine", "done"),
            ("theirs", "theirs", "cancelled"),
            ("values", '{"status": "disputed"}', "disputed"),
        ]:
            connection = self.open_offline(
                "CREATE TABLE job (id INTEGER PRIMARY KEY, status, hours);"
                "INSERT INTO job VALUES (7, 'open', 0)",
                name,
            )
            connection.execute("UPDATE job SET status = 'done', hours = 2")
            self.overtake_commits(connection, "UPDATE job SET status = 'cancelled'")
            (conflict,) = call_function(connection, "conflicts")
            (row,) = conflict["rows"]
            column = {"name": "status", "base": "open", "mine": "done", "theirs": "cancelled"}
            self.assertEqual((row["key"], row["columns"]), ({"id": 7}, [column]))
            call_function(connection, "resolve", conflict["token"], resolution)
            self.assertEqual(call_function(connection, "sync")["conflicts"], [])
            self.assertEqual(self.volume.run_sql("SELECT * FROM job")["rows"], [[7, expected, 2]])

    def test_recovery_leaves_no_orphan(self) -> None:
        statements = ["INSERT INTO note VALUES (2)", "DELETE FROM job WHERE id = 2"]
        for index, (mine, theirs) in enumerate([statements, statements[::-1]]):
            connection = self.open_offline(
                """CREATE TABLE job (id INTEGER PRIMARY KEY); INSERT INTO job VALUES (2);
                CREATE TABLE note (job_id REFERENCES job)""",
                str(index),
            )
            connection.execute("PRAGMA foreign_keys = ON")
            connection.execute(mine)
            self.overtake_commits(connection, theirs)
            for method in ["retry", "resolve", "resolve", "force"]:
                (conflict,) = call_function(connection, "conflicts")
                if method == "resolve":
                    with self.assertRaisesRegex(sqlite3.Error, "InvalidArgument.*cannot run"):
                        call_function(connection, "resolve", conflict["token"], "mine")
                    continue
                call_function(connection, "retry", conflict["transaction_id"], method == "force")
                refused = call_function(connection, "sync")["conflicts"]
                self.assertEqual([it["error"] for it in refused], ["Conflict"], method)
            self.assertEqual(self.volume.run_sql("PRAGMA foreign_key_check")["rows"], [])

    def test_scripts_share_the_last_insert_rowid_of_the_connection(self) -> None:
        connection = self.open_offline(
            "CREATE TABLE job (id INTEGER PRIMARY KEY); CREATE TABLE note (job_id)"
        )
        add_note = "INSERT INTO note VALUES (last_insert_rowid())"
        with self.assertRaisesRegex(sqlite3.OperationalError, "has no value"):
            call_function(connection, "submit", add_note)
        connection.execute("INSERT INTO job VALUES (40)")
        call_function(connection, "submit", add_note)
        call_function(connection, "submit", "INSERT INTO job VALUES (50)")
        self.assertEqual(query_value(connection, "SELECT last_insert_rowid()"), 50)
        call_function(connection, "submit", add_note)
        with self.assertRaisesRegex(sqlite3.OperationalError, "has no value"):
            call_function(connection, "submit", "INSERT INTO note VALUES (changes())")
        call_function(connection, "set_offline", False)
        self.assertEqual(call_function(connection, "sync")["conflicts"], [])
        self.assertEqual(self.volume.run_sql("SELECT * FROM note")["rows"], [[40], [50]])

    def test_commit_with_a_submit_token_fails_and_queues_nothing(self) -> None:
        volume = Volume("offline-submit-token", "CREATE TABLE note (body)")
        flags = ["--volume", volume.name, "--access", "submit"]
        with mock.patch.dict(
            os.environ, LAZYPAGE_TOKEN=run_lazypage("token", "create", *flags)["token"]
        ):
            connection = volume.connect("tablet")
        query_value(connection, "PRAGMA integrity_check")
        call_function(connection, "set_offline", 1)
        with self.assertRaises(sqlite3.OperationalError):
            connection.execute("INSERT INTO note VALUES ('mine')")
        self.assertEqual(call_function(connection, "last_error")["error"], "PermissionDenied")
        self.assertEqual(call_function(connection, "outbox"), [])

    def test_manual_example_recovers_all_commits(self) -> None:
        connection = self.open_offline("CREATE TABLE note (body); CREATE TABLE other (value)")
        for body in "abc":
            connection.execute("INSERT INTO note VALUES (?)", [body])
        self.overtake_commits(connection, "INSERT INTO other VALUES (1)")
        manual = (Path(__file__).parents[3] / "docs/reference/sqlite-extension.md").read_text()
        connection.executescript(manual.split("```sql\n")[1].split("```")[0])
        self.assertEqual(self.volume.run_sql("SELECT * FROM note")["rows"], [["a"], ["b"], ["c"]])

    def test_commit_after_a_queued_script_fails_and_queues_nothing(self) -> None:
        connection = self.open_offline("CREATE TABLE note (body)")
        call_function(connection, "submit", "INSERT INTO note VALUES ('a')")
        self.assertRaises(sqlite3.Error, connection.execute, "INSERT INTO note VALUES ('b')")
        self.assertNotIn("transaction_id", call_function(connection, "last_error"))
        self.assertEqual(connection.execute("SELECT * FROM note").fetchall(), [("a",)])

    def test_refused_commit_can_be_discarded(self) -> None:
        connection = self.open_offline("CREATE TABLE note (body)")
        connection.execute("INSERT INTO note VALUES ('mine')")
        (refused,) = self.overtake_commits(connection, "INSERT INTO note VALUES ('theirs')")
        self.assertEqual(call_function(connection, "outbox"), [refused])
        call_function(connection, "discard", refused["transaction_id"])
        self.assertEqual(call_function(connection, "outbox"), [])
        self.assertEqual(connection.execute("SELECT * FROM note").fetchall(), [("theirs",)])

    def test_commit_that_is_not_row_changes_fails_offline_only(self) -> None:
        connection = self.open_offline("""
            CREATE VIRTUAL TABLE search USING fts5 (body);
            CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT);
            INSERT INTO job VALUES (1)""")
        causes = {
            "CREATE TABLE note (body)": "schema",
            "PRAGMA user_version = 2": "header",
            "INSERT INTO search VALUES ('a')": 'virtual table "search"',
            "UPDATE sqlite_sequence SET seq = 100": "sqlite_sequence",
        }
        for sql, cause in causes.items():
            self.assertRaises(sqlite3.OperationalError, connection.execute, sql)
            self.assertIn(cause, call_function(connection, "last_error")["message"])
        self.assertEqual(call_function(connection, "outbox"), [])
        call_function(connection, "set_offline", 0)
        for sql in causes:
            connection.execute(sql)
        self.assertEqual(call_function(connection, "status")["lsn"], 1 + len(causes))
