"""What the recovery of an offline COMMIT checks, beyond the values that its pages change."""

import sqlite3
from typing import Any

from support import Volume, call_function, query_value
from test_offline_commits import OfflineTest

JOBS_SQL = """CREATE TABLE job (id INTEGER PRIMARY KEY, title, status);
    CREATE TABLE note (id INTEGER PRIMARY KEY, job_id REFERENCES job, body);
    INSERT INTO job VALUES (101, 'pump', 'done'), (102, 'roof', 'open');"""
INSERT_JOB = "INSERT INTO job (title, status) VALUES ('{}', 'open')"
AUDIT_SQL = """CREATE TABLE {0} (title);
    CREATE TRIGGER on_{0} AFTER {1} ON job BEGIN INSERT INTO {0} VALUES (old.title); END;"""


class RecoveryTest(OfflineTest):
    def run_race(
        self, suffix: object, mine: str, theirs: str, schema: str = JOBS_SQL
    ) -> sqlite3.Connection:
        connection = self.open_offline(schema, str(suffix))
        connection.executescript(f"PRAGMA foreign_keys = ON; {mine}")
        self.assertNotEqual(self.overtake_commits(connection, theirs), [])
        return connection

    def list_rows(self, connection: sqlite3.Connection) -> Any:
        (conflict,) = call_function(connection, "conflicts")
        return conflict["rows"]

    def assert_rows(self, sql: str, expected: list[list[object]]) -> None:
        self.assertEqual(self.volume.run_sql(sql)["rows"], expected)

    def assert_unresolvable(self, connection: sqlite3.Connection) -> None:
        with self.assertRaises((sqlite3.Error, AssertionError)):
            self.resolve_all(connection)
        self.assertEqual(call_function(connection, "outbox")[0]["state"], "refused")

    def test_assignment_of_the_current_value_is_kept(self) -> None:
        keyed_sql = JOBS_SQL.replace("status)", "status) WITHOUT ROWID")
        for index, (schema, sql) in enumerate(
            [
                (JOBS_SQL, "UPDATE job SET status = 'done' WHERE id = 101"),
                (JOBS_SQL, "BEGIN IMMEDIATE; UPDATE main.[job] SET 'Status' = 'done'; COMMIT"),
                (
                    JOBS_SQL,
                    "INSERT INTO job (id) VALUES (101) ON CONFLICT DO UPDATE SET status = 'done'",
                ),
                (keyed_sql, "UPDATE job SET (status, hours) = ('done', 2) WHERE id = 101"),
            ]
        ):
            theirs = "UPDATE job SET status = 'reopened', title = 'valve' WHERE id = 101"
            connection = self.run_race(index, sql, theirs, f"{schema} ALTER TABLE job ADD hours")
            (row,) = self.list_rows(connection)
            column = {"name": "status", "base": "done", "mine": "done", "theirs": "reopened"}
            self.assertEqual(row["columns"], [column])
            self.resolve_all(connection)
            self.assert_rows("SELECT title, status FROM job WHERE id = 101", [["valve", "done"]])

    def test_update_does_not_assign_an_added_column(self) -> None:
        for index, key in enumerate(
            ["(status, id INTEGER PRIMARY KEY)", "(status, id PRIMARY KEY) WITHOUT ROWID"]
        ):
            schema = f"""CREATE TABLE job {key}; INSERT INTO job VALUES ('open', 1);
                ALTER TABLE job ADD hours REAL DEFAULT 2; ALTER TABLE job ADD owner"""
            theirs = "UPDATE job SET hours = 3.5, owner = 'Ann'"
            connection = self.run_race(index, "UPDATE job SET status = 'done'", theirs, schema)
            self.assertEqual(self.list_rows(connection), [])
            self.resolve_all(connection)
            self.assert_rows("SELECT * FROM job", [["done", 1, 3.5, "Ann"]])

    def test_write_without_a_changed_page_is_stale(self) -> None:
        volume = Volume("unchanged-pages", JOBS_SQL)
        connection = volume.connect("tablet")
        for sql in [
            "INSERT OR IGNORE INTO job (id) VALUES (101)",
            "BEGIN; DELETE FROM job WHERE id = 5; COMMIT",
            "BEGIN EXCLUSIVE; UPDATE job SET status = status; COMMIT",
        ]:
            volume.run_sql("INSERT INTO note (body) VALUES (1)")
            connection.executescript("BEGIN IMMEDIATE; SELECT * FROM job; COMMIT")
            self.assertRaisesRegex(sqlite3.Error, "locked", connection.executescript, sql)
            self.assertFalse(connection.in_transaction)
            connection.executescript(sql)
        connection.executescript("BEGIN IMMEDIATE; SELECT lazypage_submit('DELETE FROM note'); END")
        self.assertEqual(query_value(connection, "SELECT count(*) FROM note"), 0)

    def test_new_row_does_not_inherit_from_the_row_with_its_key(self) -> None:
        insert = "INTO job VALUES (102, 'boiler', 'open')"
        keyed_sql = JOBS_SQL.replace("status)", "status) WITHOUT ROWID")
        replacement = f"BEGIN; DELETE FROM job WHERE id = 102; INSERT {insert}; COMMIT"
        for index, (schema, sql) in enumerate(
            [
                (JOBS_SQL, replacement),
                (
                    JOBS_SQL,
                    f"PRAGMA foreign_keys = 0; BEGIN; DELETE FROM job; INSERT {insert}; END",
                ),
                (JOBS_SQL, f"REPLACE {insert}"),
                (JOBS_SQL, "UPDATE OR REPLACE job SET id = 102, status = 'open' WHERE id = 101"),
                (keyed_sql, f"INSERT OR REPLACE {insert}"),
                (keyed_sql, replacement),
            ]
        ):
            theirs = "UPDATE job SET status = 'done' WHERE id = 102"
            connection = self.run_race(index, sql, theirs, schema)
            columns = [column for row in self.list_rows(connection) for column in row["columns"]]
            self.assertIn("done", [column["theirs"] for column in columns], sql)

    def test_later_commits_follow_a_renumbered_row_through_a_conflict(self) -> None:
        mine = f"""{INSERT_JOB.format("mine")}; UPDATE note SET job_id = 103;
            UPDATE job SET status = 'closed' WHERE id IN (101, 103);
            DELETE FROM note WHERE id = 2"""
        theirs = f"""{INSERT_JOB.format("theirs")}; UPDATE job SET status = 'x' WHERE id = 101;
            UPDATE note SET job_id = 102 WHERE id = 1"""
        schema = f"{JOBS_SQL} INSERT INTO note VALUES (1, 101, 'a'), (2, 101, 'b')"
        self.resolve_all(self.run_race("", mine, theirs, schema))
        self.assert_rows(
            "SELECT title, status FROM job WHERE id <> 102",
            [["pump", "closed"], ["theirs", "open"], ["mine", "closed"]],
        )
        self.assert_rows("SELECT * FROM note", [[1, 104, "a"]])

    def test_later_commits_follow_a_row_that_is_renumbered_twice(self) -> None:
        mine = f"""{INSERT_JOB.format("mine")}; INSERT INTO note VALUES (NULL, 103, 'mine');
            UPDATE job SET status = 'closed' WHERE id = 103"""
        for index, key in enumerate(["KEY, title", "KEY AUTOINCREMENT, title"]):
            theirs, schema = INSERT_JOB.format("theirs"), JOBS_SQL.replace("KEY, title", key)
            connection = self.run_race(index, mine, theirs, schema)
            (conflict,) = call_function(connection, "conflicts")
            call_function(connection, "resolve", conflict["token"], "mine")
            self.overtake_commits(connection, theirs)
            self.resolve_all(connection)
            self.assert_rows(
                "SELECT title, status, body FROM job LEFT JOIN note ON job_id = job.id LIMIT 2, 9",
                [["theirs", "open", None], ["theirs", "open", None], ["mine", "closed", "mine"]],
            )

    def test_commit_with_its_own_conflict_follows_a_second_renumbering(self) -> None:
        theirs = INSERT_JOB.format("theirs")
        mine = f"{INSERT_JOB.format('mine')}; UPDATE job SET status = 'closed' WHERE id <> 102"
        connection = self.run_race("", mine, f"UPDATE job SET status = 'x'; {theirs}")
        (conflict,) = call_function(connection, "conflicts")
        call_function(connection, "resolve", conflict["token"], "mine")
        self.overtake_commits(connection, theirs)
        self.resolve_all(connection)
        self.assert_rows("SELECT title FROM job WHERE status = 'closed'", [["pump"], ["mine"]])

    def test_rows_of_a_cascade_are_kept_or_discarded_together(self) -> None:
        schema = JOBS_SQL.replace("REFERENCES job", "REFERENCES job ON DELETE CASCADE")
        schema += "INSERT INTO note VALUES (1, 101, 'a')"
        mine = "DELETE FROM job WHERE id = 101; UPDATE job SET status = 'closed'"
        connection = self.run_race(0, mine, "UPDATE job SET status = 'x' WHERE id = 101", schema)
        (conflict,) = call_function(connection, "conflicts")
        call_function(connection, "resolve", conflict["token"], "theirs")
        self.resolve_all(connection)
        self.assert_rows("SELECT status, body FROM job, note", [["x", "a"], ["closed", "a"]])

        mine = "BEGIN; UPDATE job SET status = 'closed'; DELETE FROM note; COMMIT"
        connection = self.run_race(1, mine, "UPDATE job SET status = 'x' WHERE id = 101", schema)
        (conflict,) = call_function(connection, "conflicts")
        call_function(connection, "resolve", conflict["token"], "theirs")
        call_function(connection, "sync")
        self.assert_rows("SELECT status FROM job UNION ALL SELECT 1 FROM note", [["x"], ["closed"]])

    def test_rolled_back_insert_into_a_virtual_table_is_ignored(self) -> None:
        mine = """BEGIN; SAVEPOINT attempt; INSERT INTO search VALUES ('a'); ROLLBACK TO attempt;
            UPDATE job SET status = 'closed' WHERE id = 102; COMMIT"""
        schema = f"{JOBS_SQL} CREATE VIRTUAL TABLE search USING fts5 (body)"
        connection = self.run_race("", mine, "UPDATE job SET status = 'x' WHERE id = 101", schema)
        self.resolve_all(connection)
        self.assert_rows(
            "SELECT status FROM job UNION ALL SELECT * FROM search", [["x"], ["closed"]]
        )

    def test_only_a_key_that_is_left_to_sqlite_is_renumbered(self) -> None:
        inserts: list[tuple[str, list[object], bool]] = [
            ("VALUES (?, 'a', iif(1, 2, 3))", [None], True),
            ("(title, id) VALUES (coalesce(?, 1), nullif(0, 0))", ["a"], True),
            ("DEFAULT VALUES", [], True),
            ("WITH source(a) AS (VALUES (1)) SELECT NULL, a, a FROM source", [], True),
            ("VALUES (?, NULL, NULL)", [103], False),
            ("(id) SELECT max(id) + 1 FROM job WHERE title IS NOT NULL", [], False),
        ]
        for index, (sql, parameters, is_renumbered) in enumerate(inserts):
            connection = self.open_offline(JOBS_SQL, str(index))
            connection.execute(f"INSERT INTO job {sql}", parameters)
            self.overtake_commits(connection, INSERT_JOB.format("theirs"))
            if is_renumbered:
                self.assertEqual(self.resolve_all(connection), [("job", 103, 104)], sql)
            else:
                self.assert_unresolvable(connection)

    def test_renumbering_overwrites_no_unlisted_value(self) -> None:
        mine = f"{INSERT_JOB.format('mine')}; UPDATE note SET job_id = 103, body = 'mine'"
        schema = f"{JOBS_SQL} INSERT INTO note VALUES (1, 101, 'a')"
        connection = self.run_race("", mine, INSERT_JOB.format("theirs"), schema)
        (conflict,) = call_function(connection, "conflicts")
        self.overtake_commits(connection, "UPDATE note SET body = 'theirs'")
        call_function(connection, "resolve", conflict["token"], "mine")
        call_function(connection, "sync")
        self.assert_rows("SELECT job_id, body FROM note", [[101, "theirs"]])
        self.resolve_all(connection)
        self.assert_rows("SELECT job_id, body FROM note", [[104, "mine"]])

    def test_table_that_shares_the_rowids_of_another(self) -> None:
        schema = "CREATE TABLE job (id INTEGER PRIMARY KEY, title, status);"
        schema += "CREATE TABLE detail (id INTEGER PRIMARY KEY, body)"
        insert_both = f"""BEGIN; {INSERT_JOB};
            INSERT INTO detail VALUES (last_insert_rowid(), '{{}}'); COMMIT"""
        mine, query = (
            insert_both.format("mine", "mine"),
            "SELECT title, body FROM job JOIN detail USING (id)",
        )
        self.resolve_all(self.run_race(0, mine, insert_both.format("theirs", "theirs"), schema))
        self.assert_rows(query, [["theirs", "theirs"], ["mine", "mine"]])
        self.assert_unresolvable(self.run_race(1, mine, INSERT_JOB.format("theirs"), schema))
        self.assert_rows(query, [])

        # A key that the application has supplied is not renumbered.
        mine = mine.replace("last_insert_rowid()", "1")
        theirs = insert_both.format("theirs", "theirs")
        self.assert_unresolvable(self.run_race(2, mine, theirs, schema))
        self.assert_rows(query, [["theirs", "theirs"]])
        self.assert_unresolvable(self.run_race(3, mine, INSERT_JOB.format("theirs"), schema))
        self.assert_rows(query, [])

    def test_new_trigger_is_never_skipped(self) -> None:
        mine = "UPDATE job SET title = 'boiler' WHERE id = 101"
        self.resolve_all(self.run_race(0, mine, AUDIT_SQL.format("added", "UPDATE")))
        self.assert_rows("SELECT * FROM added", [["pump"]])
        schema = JOBS_SQL + AUDIT_SQL.format("audit", "UPDATE")
        self.resolve_all(self.run_race(1, mine, AUDIT_SQL.format("added", "DELETE"), schema))
        self.assert_rows("SELECT * FROM audit", [["pump"]])
        self.assert_unresolvable(
            self.run_race(2, mine, AUDIT_SQL.format("added", "UPDATE"), schema)
        )
        self.assert_rows("SELECT title FROM job WHERE id = 101", [["pump"]])

    def test_new_foreign_key_refuses_only_an_orphan(self) -> None:
        theirs = "CREATE TABLE invoice (job_id REFERENCES job); INSERT INTO invoice VALUES (102)"
        self.resolve_all(self.run_race(0, "DELETE FROM job WHERE id = 101", theirs))
        self.assert_rows("SELECT id FROM job", [[102]])
        self.assert_unresolvable(self.run_race(1, "DELETE FROM job WHERE id = 102", theirs))
        self.assert_rows("PRAGMA foreign_key_check", [])

    def test_guards_need_no_further_page(self) -> None:
        volume = Volume(
            "guards-without-pages",
            f"""{JOBS_SQL} CREATE INDEX note_by_job ON note (job_id);
            WITH RECURSIVE series(n) AS (SELECT 200 UNION ALL SELECT n + 1 FROM series LIMIT 3000)
            INSERT INTO job SELECT n, randomblob(900), '' FROM series;
            INSERT INTO note SELECT id, id, title FROM job""",
        )
        for is_enforced in ["ON", "OFF"]:
            connection = volume.connect(is_enforced)
            insert = "INSERT INTO note (job_id) VALUES (1500)"
            connection.execute(f"PRAGMA foreign_keys = {is_enforced}")
            connection.executescript(f"BEGIN; {insert}; ROLLBACK")
            call_function(connection, "set_offline", 1)
            connection.execute(insert)
            self.assertEqual(len(call_function(connection, "outbox")), 1)
