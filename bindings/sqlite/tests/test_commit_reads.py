"""What an offline COMMIT has read and assigned, as its resolution sees it."""

import sqlite3
from collections.abc import Callable
from typing import Any

from support import Volume, call_function
from test_offline_commits import OfflineTest

SCHEMA = """CREATE TABLE job (id INTEGER PRIMARY KEY, title, status, hours REAL);
    CREATE TABLE note (id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE, body);
    CREATE TABLE tag (name TEXT PRIMARY KEY, color, size) WITHOUT ROWID;
    CREATE VIEW open_job AS SELECT id, title FROM job WHERE status = 'open';
    INSERT INTO job VALUES (101, 'pump', 'open', 1), (102, 'roof', 'held', 2);
    INSERT INTO note VALUES (11, 101, 'a'), (12, 102, 'b');
    INSERT INTO tag VALUES ('x', 'red', 1), ('y', 'blue', 2);"""
EDIT_NOTE = "UPDATE note SET body = 'mine' WHERE id = 12"
CANCEL_JOB = "UPDATE job SET status = 'cancelled' WHERE id = 101"
RENAME_JOB = "UPDATE job SET title = 'valve' WHERE id = 101"
RENAME_OTHER_JOB = "UPDATE job SET title = 'valve' WHERE id = 102"
ENLARGE_JOB = "UPDATE job SET title = zeroblob(900000) WHERE id = 102"
PAINT_TAG = "UPDATE tag SET color = 'green' WHERE name = 'x'"
RESIZE_TAG = "UPDATE tag SET size = 9 WHERE name = 'x'"
AUDIT_SQL = """CREATE TABLE audit (job_id PRIMARY KEY, count) {};
    INSERT INTO audit VALUES (101, 0), (102, 0);
    CREATE TRIGGER count_edit {} UPDATE ON job WHEN new.status = 'done'
    BEGIN UPDATE audit SET count = count + 1 WHERE job_id = new.id; END"""
Step = str | tuple[str, list[object]] | Callable[[sqlite3.Connection], object]


class CommitReadTest(OfflineTest):
    volume_count = 0

    def run_steps(
        self, steps: list[Step], theirs: str, schema: str = "", has_own_trace: bool = False
    ) -> sqlite3.Connection:
        self.volume_count += 1
        connection = self.open_offline(SCHEMA + schema, str(self.volume_count))
        connection.execute("PRAGMA foreign_keys = ON")
        connection.create_function("own_function", 1, lambda value: value)
        if has_own_trace:
            connection.set_trace_callback(len)
        for step in steps:
            if callable(step):
                step(connection)
                continue
            sql, parameters = (step, []) if isinstance(step, str) else step
            if sql.endswith("-- fails"):
                self.assertRaises(sqlite3.IntegrityError, connection.execute, sql)
            else:
                connection.execute(sql, parameters).fetchall()
        self.assertNotEqual(self.overtake_commits(connection, theirs), [])
        return connection

    def list_rows(self, connection: sqlite3.Connection) -> Any:
        """Returns the rows that differ. Beside a changed read, `theirs` discards listed changes."""
        (conflict,) = call_function(connection, "conflicts")
        causes = {row["cause"] for row in conflict["rows"]}
        self.assertNotEqual(causes, {"read"}, "the conflict lists no discardable row")
        return [row for row in conflict["rows"] if row["cause"] != "discardable"]

    def keep_current_values(self, connection: sqlite3.Connection) -> None:
        """Resolves a conflict with a row that the COMMIT may have assigned. `mine` is refused."""
        (conflict,) = call_function(connection, "conflicts")
        with self.assertRaisesRegex(sqlite3.Error, "supply the values"):
            call_function(connection, "resolve", conflict["token"], "mine")
        call_function(connection, "resolve", conflict["token"], "{}")
        self.assertEqual(call_function(connection, "sync")["conflicts"], [])

    def assert_rows(self, sql: str, expected: list[list[object]]) -> None:
        self.assertEqual(self.volume.run_sql(sql)["rows"], expected)

    def assert_read(self, steps: list[Step], related: str, unrelated: str, **options: Any) -> None:
        """Only the concurrent write `related` is listed. `mine` commits `steps` after either."""
        for theirs in (related, unrelated):
            with self.subTest(steps=steps, theirs=theirs):
                connection = self.run_steps(steps, theirs, **options)
                causes = {row["cause"] for row in self.list_rows(connection)}
                self.assertEqual(causes, {"read"} if theirs == related else set())
                self.resolve_all(connection)

    def test_query_is_checked(self) -> None:
        claim = "UPDATE job SET hours = {} WHERE id = 101"
        all_steps: list[list[Step]] = [
            [("SELECT /* ? */ title FROM job WHERE id = 100-? AND title <> ?", [-1, "it's"])],
            ["SELECT * FROM main.open_job"],
            ["SAVEPOINT a", "SELECT title FROM job WHERE id = 101", "ROLLBACK TO a"],
            [claim.format(7), "SELECT title FROM job WHERE hours = 7"],
            [claim.format(7), "SELECT title FROM job WHERE hours = 7", claim.format(8)],
        ]
        for steps in all_steps:
            self.assert_read(["BEGIN", *steps, EDIT_NOTE, "COMMIT"], RENAME_JOB, RENAME_OTHER_JOB)

    def test_query_that_cannot_be_repeated_is_checked_by_its_columns(self) -> None:
        queries: list[Step] = [
            "SELECT own_function(title) FROM job WHERE id = 101",
            "SELECT title FROM job ORDER BY random() LIMIT 1",
            ("SELECT title FROM job WHERE hours < ?", [1.0000000000000002]),
        ]
        for query in queries:
            self.assert_read(["BEGIN", query, EDIT_NOTE, "COMMIT"], RENAME_JOB, CANCEL_JOB)
        steps: list[Step] = ["BEGIN", "SELECT * FROM open_job", EDIT_NOTE, "COMMIT"]
        self.assert_read(steps, RENAME_JOB, PAINT_TAG, has_own_trace=True)
        steps[:2] = ["CREATE TEMP VIEW own AS SELECT * FROM job", "BEGIN", "SELECT * FROM own"]
        self.assert_read(steps, RENAME_JOB, PAINT_TAG)

    def test_read_without_a_statement_is_checked(self) -> None:
        def read_blob(connection: sqlite3.Connection) -> None:
            with connection.blobopen("job", "title", 101, readonly=True) as blob:
                blob.read()

        def begin_with_open_blob(connection: sqlite3.Connection) -> None:
            with connection.blobopen("job", "title", 101, readonly=True) as blob:
                connection.execute("BEGIN")
                blob.read()

        all_steps: list[list[Step]] = [
            ["BEGIN", read_blob, EDIT_NOTE],
            ["BEGIN", EDIT_NOTE, read_blob],
            ["BEGIN", "SELECT status FROM job WHERE id = 101", read_blob, EDIT_NOTE],
            [begin_with_open_blob, EDIT_NOTE],
            ["BEGIN", lambda it: it.blobopen("job", "title", 101).read(), EDIT_NOTE],
            ["BEGIN", sqlite3.Connection.serialize, EDIT_NOTE],
        ]
        for steps in all_steps:
            self.assert_read([*steps, "COMMIT"], RENAME_JOB, "UPDATE job SET title = title")

    def test_read_of_the_header_or_the_schema_is_checked(self) -> None:
        set_version, add_column = "PRAGMA user_version = 3", "ALTER TABLE tag ADD COLUMN weight"
        for query, related in [
            ("PRAGMA user_version", set_version),
            ("PRAGMA main.application_id", "PRAGMA application_id = 3"),
            ("SELECT * FROM pragma_user_version", set_version),
            ("SELECT own_function(user_version) FROM pragma_user_version", set_version),
            ("PRAGMA table_info(tag)", add_column),
            ("SELECT sql FROM sqlite_schema WHERE name = 'ta' || 'g'", add_column),
        ]:
            self.assert_read(["BEGIN", query, EDIT_NOTE, "COMMIT"], related, RENAME_JOB)

    def test_read_of_a_write_statement_is_checked(self) -> None:
        title = "(SELECT title FROM job WHERE id = 101)"
        upsert = "INSERT INTO tag VALUES ('x', 0, 0) ON CONFLICT DO UPDATE SET size = length(color)"
        join = "UPDATE note AS n SET body = title FROM job WHERE job.id = job_id AND n.id = 11"
        for sql, related, unrelated in [
            ("UPDATE job SET hours = 5 WHERE id = 101 AND status = 'open'", CANCEL_JOB, RENAME_JOB),
            ("UPDATE job SET hours = 5 WHERE status = 'open'", CANCEL_JOB, RENAME_JOB),
            ("UPDATE job SET hours = length(title) WHERE id = 101", RENAME_JOB, CANCEL_JOB),
            (f"UPDATE note SET body = {title} WHERE id = 12", RENAME_JOB, RENAME_OTHER_JOB),
            (join, RENAME_JOB, RENAME_OTHER_JOB),
            (f"INSERT INTO note (body) VALUES ({title})", RENAME_JOB, RENAME_OTHER_JOB),
            ("INSERT INTO note (body) SELECT title FROM open_job", RENAME_JOB, RENAME_OTHER_JOB),
            ("DELETE FROM note WHERE job_id IN (SELECT id FROM open_job)", CANCEL_JOB, RENAME_JOB),
            (upsert, PAINT_TAG, "UPDATE tag SET color = 1 WHERE name = 'y'"),
            (
                "INSERT OR IGNORE INTO tag (name) VALUES ('x'), ('z')",
                "DELETE FROM tag WHERE name = 'x'",
                RESIZE_TAG,
            ),
        ]:
            self.assert_read([sql], related, unrelated)
            self.assert_read(["BEGIN", sql, "COMMIT"], related, unrelated)

    def test_read_of_a_trigger_is_checked(self) -> None:
        schema = """CREATE TRIGGER check_job BEFORE INSERT ON note
            WHEN (SELECT status FROM job WHERE id = new.job_id) <> 'open'
            BEGIN SELECT raise(ABORT, 'closed'); END"""
        steps: list[Step] = ["INSERT INTO note (job_id) VALUES (101)"]
        self.assert_read(steps, CANCEL_JOB, RENAME_JOB, schema=schema)

    def test_unfinished_scan_is_checked_by_its_ranges(self) -> None:
        for rowid, expected in ((2, [{"id": 2}]), (5000, [])):
            self.volume = Volume(f"partly-read-table-{rowid}")
            connection = self.volume.connect("tablet")
            sql = "UPDATE job SET counter = 1 WHERE id = 1"
            connection.executescript(
                f"BEGIN; {sql}; ROLLBACK; SELECT lazypage_set_offline(1); BEGIN"
            )
            connection.execute("SELECT counter FROM job").close()
            connection.execute(sql)
            connection.commit()
            self.overtake_commits(connection, f"UPDATE job SET counter = 2 WHERE id = {rowid}")
            self.assertEqual([row["key"] for row in self.list_rows(connection)], expected)
            self.resolve_all(connection)
            self.assert_rows("SELECT counter FROM job WHERE counter", [[1], [2]])

    def test_read_that_cannot_be_compared_is_listed(self) -> None:
        self.volume = Volume("missing-overflow-page", f"{SCHEMA} {ENLARGE_JOB}")
        connection = self.volume.connect("tablet")
        sql = f"BEGIN; SELECT title FROM job WHERE random() NOT NULL LIMIT 1; {EDIT_NOTE}"
        connection.executescript(f"{sql}; ROLLBACK; SELECT lazypage_set_offline(1); {sql}; COMMIT")
        self.overtake_commits(connection, PAINT_TAG)
        (row,) = self.list_rows(connection)
        self.assertEqual((row["table"], row["cause"], row["columns"]), ("job", "read", []))
        self.resolve_all(connection)
        self.assert_rows("SELECT body FROM note", [["a"], ["mine"]])

    def test_read_of_a_renumbered_row_is_no_conflict(self) -> None:
        steps: list[Step] = [
            *["BEGIN", "INSERT INTO job (title) VALUES ('mine')"],
            *["SELECT * FROM job WHERE id = last_insert_rowid()", "COMMIT", "BEGIN"],
            ("SELECT count(*) FROM note WHERE note.job_id = ?", [103]),
            ("SELECT * FROM job WHERE (id = ?)", [103]),
            *["UPDATE job SET status = 'done' WHERE id = 103 AND title = 'mine'", "COMMIT"],
        ]
        theirs = "INSERT INTO job (title) VALUES (1); INSERT INTO note (job_id) VALUES (103)"
        connection = self.run_steps(steps, theirs)
        (conflict,) = call_function(connection, "conflicts")
        call_function(connection, "resolve", conflict["token"], "mine")
        self.assertEqual(call_function(connection, "sync")["conflicts"], [])
        self.assert_rows("SELECT id, title FROM job WHERE status = 'done'", [[104, "mine"]])

    def test_row_after_a_deleted_new_row_is_renumbered(self) -> None:
        insert = "INSERT INTO job (title) VALUES ('{0}'), ('{0}')"
        steps: list[Step] = [insert.format("mine"), "DELETE FROM job WHERE id = 103"]
        connection = self.run_steps(["BEGIN", *steps, "COMMIT"], insert.format("theirs"))
        self.assertEqual(self.resolve_all(connection), [("job", 104, 105)])

    def test_rolled_back_write_assigns_nothing(self) -> None:
        insert = "INTO job VALUES (101, 'new', 'new', 0)"
        all_steps: list[list[Step]] = [
            ["SAVEPOINT a", "UPDATE job SET status = 'x'", "SAVEPOINT b", 'ROLLBACK TO "A"'],
            ["SAVEPOINT a", f"REPLACE {insert}", "ROLLBACK TO a", "RELEASE a"],
            ["SAVEPOINT a", "DELETE FROM job WHERE id = 101", f"INSERT {insert}", "ROLLBACK TO a"],
            ["UPDATE job SET status = 'x', title = 'same' -- fails"],
            ["SAVEPOINT a", "UPDATE tag SET color = 'red'", "ROLLBACK TO a"],
        ]
        schema = "CREATE UNIQUE INDEX job_by_title ON job (title)"
        for steps, has_own_trace in [(it, flag) for it in all_steps for flag in (False, True)]:
            with self.subTest(steps=steps, has_own_trace=has_own_trace):
                steps, theirs = ["BEGIN", *steps, EDIT_NOTE, "COMMIT"], f"{CANCEL_JOB}; {PAINT_TAG}"
                connection = self.run_steps(steps, theirs, schema, has_own_trace)
                if has_own_trace and "UPDATE tag SET color = 'red'" in steps:
                    self.keep_current_values(connection)
                self.resolve_all(connection)
                sql = """SELECT status, color, body FROM job, tag, note
                    WHERE (job.id, name, note.id) = (101, 'x', 12)"""
                self.assert_rows(sql, [["cancelled", "green", "mine"]])

    def test_row_of_a_trigger_does_not_get_the_assignments_of_its_statement(self) -> None:
        schema = """CREATE TRIGGER add_hour AFTER UPDATE OF status ON job WHEN new.id = 102
            BEGIN UPDATE job SET hours = hours + 1 WHERE id = 101; END"""
        steps: list[Step] = ["UPDATE job SET status = 'done' WHERE id = 102"]
        for each in (steps, ["BEGIN", *steps, "COMMIT"]):
            self.resolve_all(self.run_steps(list(each), CANCEL_JOB, schema))
            self.assert_rows("SELECT status, hours FROM job", [["cancelled", 2], ["done", 2]])

    def test_equal_assignment_without_a_hook_event_is_kept(self) -> None:
        all_steps: list[list[Step]] = [
            [("UPDATE tag SET color = lower(?) WHERE name = ?", ["RED", "x"])],
            [("UPDATE tag AS t SET color = own_function(?) WHERE t.name = ?", ["red", "x"])],
            ["BEGIN", "UPDATE main.tag SET color = own_function('red')", EDIT_NOTE, "END"],
            ["REPLACE INTO tag VALUES ('x', 'red', 1)"],
            ["SAVEPOINT a", "UPDATE tag SET size = 5", "UPDATE tag SET color = 'red'", "RELEASE a"],
            ["BEGIN", "DELETE FROM tag", "INSERT INTO tag VALUES ('x', 'red', 1)", "END"],
        ]
        for steps in all_steps:
            with self.subTest(steps=steps):
                connection = self.run_steps(steps, PAINT_TAG)
                self.assertNotEqual(self.list_rows(connection), [])
                self.resolve_all(connection)
                self.assert_rows("SELECT color FROM tag WHERE name = 'x'", [["red"]])
        self.assertEqual(self.list_rows(self.run_steps(all_steps[0], RESIZE_TAG)), [])

    def test_replay_without_values_assigns_no_other_row(self) -> None:
        swap_sizes = "UPDATE tag SET size = own_function(3 - size)"
        steps: list[Step] = ["BEGIN", swap_sizes, "UPDATE tag SET color = 0 WHERE size = 1", "END"]
        self.keep_current_values(self.run_steps(steps, PAINT_TAG))
        self.assert_rows("SELECT color, size FROM tag", [["green", 2], [0, 1]])

    def test_equal_assignment_in_an_attached_volume_is_kept(self) -> None:
        connection = self.open_offline(SCHEMA)
        host = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
        host.execute("ATTACH ? AS volume", [self.volume.build_uri("tablet", "&offline=1")])
        host.executescript("BEGIN; UPDATE volume.job SET status = 'open'; COMMIT")
        self.overtake_commits(connection, f"{CANCEL_JOB}; {RENAME_JOB}")
        self.resolve_all(connection)
        self.assert_rows("SELECT title, status FROM job", [["valve", "open"], ["roof", "open"]])

    def test_theirs_omits_a_row_with_its_effects(self) -> None:
        update, counts = "UPDATE job SET status = 'done'", "SELECT count FROM audit"
        separate_updates: list[Step] = [f"{update} WHERE id = {id}" for id in (101, 102)]
        examples: list[tuple[list[Step], str, str, list[list[object]]]] = [
            ([update], AUDIT_SQL.format("", "AFTER"), counts, [[0], [1]]),
            (separate_updates, AUDIT_SQL.format("", "BEFORE"), counts, [[0], [1]]),
            ([f"{update}, hours = 9"], AUDIT_SQL.format("", "AFTER"), counts, [[0], [1]]),
            ([update], AUDIT_SQL.format("", "BEFORE"), counts, [[0], [1]]),
            ([update], AUDIT_SQL.format("WITHOUT ROWID", "AFTER"), counts, [[0], [1]]),
            (["DELETE FROM job WHERE id > 0"], "", "SELECT job_id FROM note", [[101]]),
        ]
        for steps, schema, query, expected in examples:
            with self.subTest(steps=steps):
                connection = self.run_steps(["BEGIN", *steps, "COMMIT"], CANCEL_JOB, schema)
                (conflict,) = call_function(connection, "conflicts")
                call_function(connection, "resolve", conflict["token"], "theirs")
                self.assertEqual(call_function(connection, "sync")["conflicts"], [])
                self.assert_rows(query, expected)
                self.assert_rows("SELECT id FROM job WHERE status <> 'done'", [[101]])

    def test_theirs_is_refused_if_the_effects_of_a_row_are_not_known(self) -> None:
        for assignments, schema in [
            ("status = 'done', hours = 9", AUDIT_SQL.format("", "AFTER")),
            ("status = 'done'", AUDIT_SQL.format("", "BEFORE")),
            ("status = 'done'", AUDIT_SQL.format("WITHOUT ROWID", "AFTER")),
        ]:
            with self.subTest(assignments=assignments, schema=schema):
                # Such a trigger cannot run again.
                trigger = schema.replace("count + 1", "random()")
                connection = self.run_steps([f"UPDATE job SET {assignments}"], CANCEL_JOB, trigger)
                (conflict,) = call_function(connection, "conflicts")
                with self.assertRaisesRegex(sqlite3.Error, "keep mine, or discard"):
                    call_function(connection, "resolve", conflict["token"], "theirs")
