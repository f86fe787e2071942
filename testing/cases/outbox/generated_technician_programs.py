"""Input: random programs of one tablet and an office. The tablet edits jobs and notes, online and
offline, writes on after refusals, reopens, and resolves, retries or discards in any order. Each seed
selects some of FEATURES. Every entered value is unique, so the change feed identifies its author.
Expected:
- `overwrite`: the tablet replaces an office value only if its edit saw it, or "mine" was chosen for it.
- `order`, `duplicate`: the tablet's values of one cell commit in order, and once.
- `lost`: each value commits, unless it was replaced by a later edit, listed and given up, or discarded.
- `discarded`: a value that was given up, or whose call failed, never commits.
- `partial`: the statements of one write commit together, apart from the listed cells.
- `own_read`: a read shows the latest own value, unless that write has failed.
- `resolve`, `stuck`: "mine" or "theirs" ends every conflict within MAX_RESOLUTION_COUNT steps. Only
  "mine" may raise `InvalidArgument` instead, after which "theirs" succeeds.
  A conflict that lists no row gives up nothing. For a write without a recording, "theirs" asks for a discard.
- `blocked edit`: without a queued write, an edit of committed rows is never blocked.
Fault: a violation of one of these. A violating program is minimized and printed.

Variables: FIRST_SEED, SEED_COUNT, FEATURES (a fixed list), INCLUDED_FEATURES, EXCLUDED_FEATURES.
By default, that excludes the features whose timing no seed determines.
"""

import collections
import os
import random
import re
import shutil
import threading
import time

import lazypage
from support import Cluster, build_series, capture_error, check_result, exit_with_status

FEATURES = [
    "partial_cache",
    "small_cache",
    "token",
    "multi_statement",
    "append",
    "notes",
    "deletes",
    "new_jobs",
    "codes",
    "trigger",
    "migration",
    "restore",
    "discard",
    "retry",
    "online",
    "script",
    "upsert",
    "photo",
    "values",
    "strict",
    "reopen",
    "late_edit",
    "bulk",
    "stale_listing",
    "few_cells",
    "threads",
    "offline_resolution",
    "force",
    "text_index",
    "counter",
    "interactive",
    "interruption",
    "own_schema",
    "replace",
    "sequential",
    "view_check",
    "queue",
    "rebuild",
]
COLUMNS = ("status", "title", "memo")
WRITE_OPTIONS = ("token", "online", "script", "strict", "interactive", "queue")
JOB_IDS = (1, 2, 150, 300)
MAX_RESOLUTION_COUNT = 30
JOB_COLUMNS = """id INTEGER PRIMARY KEY, code TEXT UNIQUE, status TEXT, title TEXT, memo TEXT,
    note_count INT DEFAULT 0, filler BLOB"""
SETUP_SQL = f"""
    CREATE TABLE job({JOB_COLUMNS});
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id INT REFERENCES job ON DELETE CASCADE,
        body TEXT, photo BLOB);
    CREATE INDEX note_by_job ON note(job_id);
    CREATE TABLE reading(name TEXT PRIMARY KEY, value TEXT) WITHOUT ROWID;
    CREATE TABLE audit(id INTEGER PRIMARY KEY, job_id INT, status TEXT);
    {build_series(400)} INSERT INTO job
        SELECT n, 'J' || n, 'b', 'b', 'b', 0, zeroblob(300) FROM series;
    {build_series(400)} INSERT INTO note SELECT n, n, 'b', zeroblob(100) FROM series;
    INSERT INTO reading VALUES ('r0', 'b');"""
TRIGGER_SQL = """
    CREATE TRIGGER log_status AFTER UPDATE OF status ON job
    BEGIN INSERT INTO audit(job_id, status) VALUES (new.id, new.status); END;"""
TEXT_INDEX_SQL = """
    CREATE VIRTUAL TABLE note_text USING fts5(body, content=note, content_rowid=id);
    INSERT INTO note_text(note_text) VALUES ('rebuild');
    CREATE TRIGGER index_insert AFTER INSERT ON note
    BEGIN INSERT INTO note_text(rowid, body) VALUES (new.id, new.body); END;
    CREATE TRIGGER index_delete AFTER DELETE ON note
    BEGIN INSERT INTO note_text(note_text, rowid, body) VALUES ('delete', old.id, old.body); END;
    CREATE TRIGGER index_update AFTER UPDATE OF body ON note BEGIN
        INSERT INTO note_text(note_text, rowid, body) VALUES ('delete', old.id, old.body);
        INSERT INTO note_text(rowid, body) VALUES (new.id, new.body); END;"""
COUNTER_SQL = """
    UPDATE job SET note_count = 1;
    CREATE TRIGGER count_insert AFTER INSERT ON note
    BEGIN UPDATE job SET note_count = note_count + 1 WHERE id = new.job_id; END;
    CREATE TRIGGER count_delete AFTER DELETE ON note
    BEGIN UPDATE job SET note_count = note_count - 1 WHERE id = old.job_id; END;"""
SEQUENTIAL_SQL = """
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('note');"""
SCHEMA_FEATURES = {
    "trigger": TRIGGER_SQL,
    "text_index": TEXT_INDEX_SQL,
    "counter": COUNTER_SQL,
    "sequential": SEQUENTIAL_SQL,
}
SETUP_FEATURES = {"partial_cache", "small_cache", "threads", "offline_resolution", *SCHEMA_FEATURES}
REBUILD_SQL = """
    CREATE TABLE new_reading(name TEXT PRIMARY KEY, value TEXT) WITHOUT ROWID;
    INSERT INTO new_reading SELECT * FROM reading; DROP TABLE reading;
    ALTER TABLE new_reading RENAME TO reading"""
MIGRATIONS = (
    "ALTER TABLE job ADD COLUMN extra_{0} TEXT",
    "CREATE INDEX job_index_{0} ON job(status)",
    "CREATE TABLE other_{0}(value)",
    "ALTER TABLE note ADD COLUMN extra_{0} INT DEFAULT 3",
    "VACUUM",
)


def generate_statement(generator, features):
    job_id = generator.choice(JOB_IDS[::2] if "few_cells" in features else JOB_IDS)
    column = generator.choice(COLUMNS[:2] if "few_cells" in features else COLUMNS)
    choices = [("set", job_id, column)] * 4
    for feature, statements in {
        "append": [("append", job_id, column)] * 2,
        "notes": [("add_note", job_id), ("set_note", generator.choice((1, 150, -1, -1, -2)))],
        "deletes": [("delete_note", generator.choice((1, 150, -1))), ("delete_job", job_id)][
            : generator.choice((1, 1, 2))
        ],
        "new_jobs": [("add_job",), ("set", -1, column), ("add_note", -1)],
        "codes": [("set_code", job_id, generator.choice("XY"))],
        "upsert": [("upsert", generator.choice(("r0", "r1")))] * 2,
        "photo": [("add_photo", job_id)],
        "bulk": [("set_two", column)],
        "replace": [("replace", generator.choice(("r0", "r1")))],
        "own_schema": [("add_index",)] * (generator.random() < 0.3),
    }.items():
        choices += statements if feature in features else []
    return generator.choice(choices)


def generate_program(generator, features):
    program = []
    for _ in range(generator.randint(10, 40)):
        count = generator.choice((1, 2, 3)) if "multi_statement" in features else 1
        statements = [generate_statement(generator, features) for _ in range(count)]
        options = [it for it in WRITE_OPTIONS if it in features]
        options = [it for it in options if generator.random() < (0.5 if it == "token" else 0.25)]
        resolutions = ["mine", "theirs"] + ["values", "per_row"] * ("values" in features)
        index = generator.randrange(4)
        choices = [("write", statements, options)] * 10 + [("office", statements[:1])] * 5
        choices += [("sync",)] * 3 + [("resolve", index, generator.choice(resolutions))] * 3
        for feature, step in {
            "migration": ("migrate", generator.randrange(len(MIGRATIONS))),
            "restore": ("restore",),
            "discard": ("discard", index),
            "retry": ("retry", index),
            "reopen": ("reopen",),
            "partial_cache": ("read", generator.choice(JOB_IDS)),
            "stale_listing": ("list",),
            "force": ("force", index),
            "rebuild": ("migrate", None),
            "interruption": ("interrupt", generator.random() * 0.01),
        }.items():
            choices += [step] * (feature in features)
        program.append(generator.choice(choices))
    return [*program, ("finish", generator.choice(("mine", "theirs")), generator.choice((0, -1)))]


class Run:
    """One execution of a program. A cell is (table, key, column)."""

    def __init__(self, features):
        self.features, self.violations, self.log = features, [], []
        schema_sql = "".join(sql for name, sql in SCHEMA_FEATURES.items() if name in features)
        self.volume = cluster.create_volume(SETUP_SQL + schema_sql)
        self.directory, self.value_count = cluster.create_path(), 0
        self.open_tablet()
        self.first_lsn = self.tablet.sync().lsn
        is_partial = {"partial_cache", "small_cache"} & set(features)
        self.tablet.query("SELECT * FROM reading" if is_partial else "PRAGMA integrity_check")
        self.tablet.set_offline(True)
        self.edits, self.new_ids = [], {"job": [], "note": []}
        self.choices, self.listing = [], None
        self.start_threads()

    def open_tablet(self):
        cache_bytes = 32768 if "small_cache" in self.features else None
        self.tablet = cluster.client.open_replica(
            self.volume, self.directory, cache_bytes=cache_bytes
        )

    def start_threads(self):
        """Starts a watch and a sync loop, which use the network whenever the tablet is online."""

        def repeat_call(function, *arguments):
            while not tablet.is_closed:
                error = capture_error(function, *arguments)[1]
                if error and error.kind in ("Internal", "Corrupt"):
                    self.add_violation("error", error)
                time.sleep(0.003)

        tablet = self.tablet
        if "threads" in self.features:
            watch = tablet.watch("SELECT status, title FROM job WHERE id IN (1, 150)")
            for arguments in ((watch.wait_for_rows, 0.2), (tablet.sync,)):
                threading.Thread(target=repeat_call, args=arguments, daemon=True).start()

    def add_violation(self, kind, detail):
        self.violations.append((kind, str(detail)))

    def create_value(self, author):
        self.value_count += 1
        return f"{author}{self.value_count}"

    def build_statement(self, statement, author):
        """Returns the SQL and the cells that it enters, or None if its row does not exist."""
        kind, value = statement[0], self.create_value(author)
        table = "note" if kind in ("set_note", "delete_note") else "job"
        row_id = statement[1] if len(statement) > 1 else None
        if isinstance(row_id, int) and row_id < 0:
            if author == "o" or len(self.new_ids[table]) < -row_id:
                return None
            row_id = self.new_ids[table][row_id]
        if kind in ("set", "append"):
            column = statement[2]
            expression = f"'{value}'" if kind == "set" else f"{column} || ' {value}'"
            cells = [("job", row_id, column)]
            return f"UPDATE job SET {column} = {expression} WHERE id = {row_id}", value, cells
        if kind == "set_two":
            cells = [("job", it, row_id) for it in (1, 150)]
            return f"UPDATE job SET {row_id} = '{value}' WHERE id IN (1, 150)", value, cells
        if kind == "set_note":
            sql = f"UPDATE note SET body = '{value}' WHERE id = {row_id}"
            return sql, value, [("note", row_id, "body")]
        if kind in ("add_note", "add_photo"):
            photo = "NULL" if kind == "add_note" else "?"
            sql = f"INSERT INTO note(job_id, body, photo) VALUES ({row_id}, '{value}', {photo})"
            return sql, value, [("note", None, "body")]
        if kind == "add_job":
            sql = f"INSERT INTO job(status, title, memo) VALUES ('b', '{value}', 'b')"
            return sql, value, [("job", None, "title")]
        if kind == "upsert":
            sql = f"""INSERT INTO reading VALUES ('{row_id}', '{value}')
                ON CONFLICT DO UPDATE SET value = excluded.value"""
            return " ".join(sql.split()), value, [("reading", row_id, "value")]
        if kind == "replace":
            sql = f"INSERT OR REPLACE INTO reading VALUES ('{row_id}', '{value}')"
            return sql, value, [("reading", row_id, "value")]
        if kind == "add_index":
            return f"CREATE INDEX index_{value} ON job(title)", value, []
        if kind == "set_code":
            return f"UPDATE job SET code = '{statement[2]}' WHERE id = {row_id}", value, []
        return f"DELETE FROM {table} WHERE id = {row_id}", value, []

    def build_statements(self, statements, author):
        built = list(filter(None, (self.build_statement(it, author) for it in statements)))
        photo = (os.urandom(20000),)
        return built, [lazypage.Statement(it[0], photo if "?" in it[0] else None) for it in built]

    def read_cell(self, cell):
        table, key, column = cell
        sql = f"SELECT {column} FROM {table} WHERE {'name' if table == 'reading' else 'id'} = ?"
        return capture_error(self.tablet.query, sql, (key,))[0]

    def list_unresolved_cells(self):
        failed_ids = {it.transaction_id for it in self.tablet.list_outbox() if it.error}
        return {edit["cell"] for edit in self.edits if edit["id"] in failed_ids}, failed_ids

    def run_write(self, statements, options):
        built, script = self.build_statements(statements, "t")
        cells = [cell for _, _, cells in built for cell in cells if cell[1] is not None]
        if not built:
            return
        if "late_edit" not in self.features:
            failed = [it for it in self.tablet.list_outbox() if it.error]
            rows = [(table, *key.values()) for it in failed for table, key in it.changed_rows]
            if any(cell[:2] in rows for cell in cells) or any(not it.changed_rows for it in failed):
                return
        self.tablet.set_offline("online" not in options)
        reads = {cell: self.read_cell(cell) for cell in cells}
        tokens = [it.read_token for it in reads.values() if it] if "token" in options else []
        mode = next((it for it in ("script", "strict") if it in options), "checked")
        status = self.tablet.get_status()
        lsn = status.lsn
        is_background = any("?" in it[0] for it in built)
        keywords = {"mode": mode, "based_on": tokens or None}
        if "interactive" in options and mode != "script":
            result, error = capture_error(self.run_transaction, script, **keywords)
        else:
            function = self.tablet.queue_script if "queue" in options else self.tablet.execute
            result, error = capture_error(function, script, background=is_background, **keywords)
        self.tablet.set_offline(True)
        description = (
            error.kind if error else f"{result.status} {(result.transaction_id or '')[-6:]}"
        )
        self.log.append(f"tablet {[it[0] for it in built]} {options}: {description}")
        if error and error.kind in ("Internal", "Corrupt"):
            self.add_violation("error", error)
        is_on_committed_rows = all(it[0] == "set" and it[1] > 0 for it in statements)
        is_alone = not status.queued_write_count and "threads" not in self.features
        if error and error.kind == "Blocked" and is_on_committed_rows and is_alone:
            self.add_violation("blocked edit", error)
        inserts = [cells[0][0] for _, _, cells in built if cells and cells[0][1] is None]
        if result and inserts and (result.last_insert_rowid or 0) > 0 and mode != "strict":
            self.new_ids[inserts[-1]].append(result.last_insert_rowid)
        for sql, value, cells in built:
            for cell in cells:
                read = reads.get(cell)
                self.edits.append(
                    {
                        "id": result and result.transaction_id,
                        "cell": cell,
                        "value": value,
                        "step": len(self.log),
                        "lsns": (lsn, self.tablet.get_status().lsn),
                        "is_failed": bool(error) and not error.is_queued,
                        "is_unchecked": (mode == "script" and not (tokens and read))
                        or (mode == "strict" and "online" in options),
                        "has_row": (not read or bool(read.rows) or "INSERT" in sql)
                        and not any(it[0].startswith("DELETE") for it in built),
                        "is_append": "||" in sql,
                    }
                )
        last_values = {cell: value for _, value, cells in built for cell in cells}
        for cell, value in last_values.items():
            read = result and cell[1] is not None and self.read_cell(cell)
            if (
                (
                    read
                    and read.rows
                    and not read.missing_write_count
                    and value not in read.rows[0][0].split()
                )
                and "late_edit" not in self.features
                and not self.list_unresolved_cells()[1]
            ):
                self.add_violation("own_read", f"{cell} shows {read.rows}, not {value}")

    def run_transaction(self, script, **keywords):
        transaction = self.tablet.begin_write(**keywords)
        try:
            for statement in script:
                transaction.execute(statement)
        except lazypage.Error:
            transaction.rollback()
            raise
        return transaction.commit()

    def check_view(self):
        """A read shows no value of a failed write, and the last value of the queued ones."""
        outbox = {it.transaction_id: it for it in self.tablet.list_outbox()}
        for cell in {it["cell"] for it in self.edits if it["cell"][1] is not None}:
            read = self.read_cell(cell)
            values = read.rows[0][0].split() if read and read.rows else []
            for edit in (it for it in self.edits if it["cell"] == cell and it["id"] in outbox):
                if outbox[edit["id"]].error and edit["value"] in values[-1:]:
                    self.add_violation("failed write is shown", f"{cell} shows {values}")

    def run_interrupt(self, delay):
        self.tablet.set_offline(False)
        timer = threading.Timer(delay, self.tablet.set_offline, (True,))
        timer.start()
        error = capture_error(self.tablet.sync)[1]
        timer.join()
        self.log.append(f"sync, interrupted after {delay:.4f} s: {error and error.kind}")

    def run_office(self, statements):
        built, script = self.build_statements(statements, "o")
        if built:
            error = capture_error(cluster.client.execute_remote, self.volume, script)[1]
            self.log.append(f"office {[it[0] for it in built]} {error.kind if error else ''}")

    def run_migrate(self, index):
        sql = REBUILD_SQL if index is None else MIGRATIONS[index].format(len(self.log))
        self.log.append(f"office {' '.join(sql.split())}")
        with cluster.open_replica(self.volume) as office:
            office.execute(sql)
            office.delete()

    def run_restore(self):
        self.log.append("office restores the head's content after an empty change")
        lsn = cluster.client.query_remote(self.volume, "SELECT 1").lsn
        cluster.client.execute_remote(
            self.volume, "UPDATE job SET note_count = 9 WHERE id IN (3, 151)"
        )
        head_lsn = cluster.client.query_remote(self.volume, "SELECT 1").lsn
        cluster.client.restore_volume(self.volume, lsn, base=head_lsn)

    def call_online(self, function, *arguments):
        self.tablet.set_offline(False)
        outcome = capture_error(function, *arguments)
        self.tablet.set_offline(True)
        return outcome

    def run_sync(self):
        report, error = self.call_online(self.tablet.sync)
        failed = report and [f"{it.transaction_id[-6:]} {it.state}" for it in report.conflicts]
        self.log.append(f"sync: {error or failed}")
        if error:
            self.add_violation("error", error)

    def run_read(self, job_id):
        self.log.append(f"read job {job_id} online")
        self.call_online(self.tablet.query, "SELECT * FROM job WHERE id = ?", (job_id,))

    def run_reopen(self):
        self.log.append("reopen")
        self.tablet.close()
        self.open_tablet()
        self.tablet.set_offline(True)
        self.start_threads()

    def list_conflicts(self):
        conflicts, error = self.call_online(self.tablet.list_conflicts)
        if error:
            self.add_violation("list", error)
        return conflicts or []

    def run_list(self):
        self.log.append("list the conflicts for later")
        self.listing = self.list_conflicts()

    def replace_ids(self, earlier_outbox):
        """Follows the new ids of retried and resolved writes, by the values in their SQL."""
        for write in self.tablet.list_outbox():
            if write.transaction_id not in earlier_outbox:
                values = set(re.findall(r"t\d+", str(write.script or write.statements)))
                for edit in self.edits:
                    edit["id"] = write.transaction_id if edit["value"] in values else edit["id"]

    def run_resolve(self, index, choice):
        is_stale, conflicts = bool(self.listing), self.listing or self.list_conflicts()
        self.listing = None
        if not conflicts:
            return
        conflict = conflicts[index % len(conflicts)]
        rows, resolution = conflict.rows, choice
        is_failed = not rows and conflict.error.kind != "StaleSnapshot"
        if is_failed or any(row.is_deleted_by_them or row.cause == "failed" for row in rows):
            resolution = "theirs"
        elif choice == "per_row":
            has_assigned = any(row.cause == "assigned" for row in rows)
            resolution = [
                "theirs"
                if has_assigned and row.cause == "assigned" and (position + index) % 2
                else "mine"
                for position, row in enumerate(rows)
            ]
        elif choice == "values":
            resolution = [
                {row.columns[0].name: self.create_value("v")}
                if row.cause == "assigned"
                and not row.is_deleted_by_me
                and row.columns
                and row.columns[0].name != "code"
                and not row.is_inserted_by_them
                else "mine"
                for row in rows
            ]
        resolution = resolution or "mine"
        earlier_outbox = {it.transaction_id for it in self.tablet.list_outbox()}
        error = None
        if is_offline := "offline_resolution" in self.features:
            error = capture_error(self.tablet.resolve_conflict, conflict, resolution)[1]
        if not is_offline or error:
            error = self.call_online(self.tablet.resolve_conflict, conflict, resolution)[1]
        if error and error.kind == "InvalidArgument" and resolution != "theirs" and not is_stale:
            self.log.append(f"{resolution} is refused: {error}")
            resolution = "theirs"
            error = self.call_online(self.tablet.resolve_conflict, conflict, resolution)[1]
        if error and "has no recording" in str(error):
            self.log.append(f"theirs is refused: {error}")
            return self.discard_write(error.transaction_id)
        description = [
            (
                row.table,
                *row.key.values(),
                row.cause,
                "deleted" * row.is_deleted_by_them,
                *tuple(
                    (it.name, it.base, it.mine, it.theirs)
                    for it in row.columns
                    if it.name in (*COLUMNS, "body", "value", "code")
                ),
            )
            for row in rows
        ]
        ids = [conflict.transaction_id, *conflict.blocked_ids]
        self.log.append(
            f"resolve {[it[-6:] for it in ids]} {conflict.error.kind} {description} {resolution}: {error}"
        )
        if error:
            if not is_stale and not ("threads" in self.features and "list the" in str(error)):
                message = re.sub(r"[0-9a-f-]{20,}|\d+", "#", str(error))[:70]
                self.add_violation(f"resolve {message}", error)
            return
        resolutions = resolution if isinstance(resolution, list) else [resolution] * len(rows)
        if resolution == "theirs" and all(row.cause != "assigned" for row in rows):
            if not rows and conflict.error.kind != "StaleSnapshot":
                self.log.append("the conflict has listed no row")
                return self.replace_ids(earlier_outbox)
            for edit in self.edits:
                edit["is_excused"] = edit.get("is_excused") or edit["id"] in ids
        for row, row_choice in zip(rows, resolutions, strict=False):
            key = next(iter(row.key.values()), None)
            listed = {it.name: it for it in row.columns}
            for name in {*listed, *COLUMNS, "body", "value"}:
                if name in listed or row.is_deleted_by_them or row.is_deleted_by_me:
                    is_mine = row_choice == "mine" or (
                        isinstance(row_choice, dict) and name not in row_choice
                    )
                    self.choices.append(
                        {
                            "cell": (row.table, key, name),
                            "step": len(self.log),
                            "is_mine": is_mine,
                            "is_theirs": row_choice == "theirs" and row.cause == "assigned",
                            "is_gone": row.is_deleted_by_them,
                            "theirs": listed[name].theirs if name in listed else None,
                            "ids": ids,
                            "values": {it["value"] for it in self.edits if it["id"] in ids},
                        }
                    )
        self.replace_ids(earlier_outbox)

    def discard_write(self, write_id):
        self.tablet.discard_write(write_id)
        for edit in self.edits:
            edit["is_failed"] |= edit["id"] == write_id

    def run_retry(self, index, is_discard=False, is_force=False):
        outbox = self.tablet.list_outbox()
        failed = [it for it in outbox if it.state != "queued"]
        if failed:
            write_id = failed[index % len(failed)].transaction_id
            function = self.tablet.discard_write if is_discard else self.tablet.retry_write
            function = self.tablet.force_write if is_force else function
            error = capture_error(function, write_id)[1]
            self.log.append(f"{function.__name__} {write_id[-6:]}: {error}")
            for edit in self.edits:
                edit["is_failed"] |= is_discard and not error and edit["id"] == write_id
                edit["is_forced"] = edit.get("is_forced") or (is_force and edit["id"] == write_id)
            self.replace_ids({it.transaction_id for it in outbox})

    def run_force(self, index):
        self.run_retry(index, is_force=True)

    def run_discard(self, index):
        self.run_retry(index, is_discard=True)

    def run_finish(self, choice, index):
        self.listing = None
        for _ in range(MAX_RESOLUTION_COUNT):
            self.run_sync()
            if not self.tablet.list_outbox() or self.violations:
                return
            self.run_resolve(index, choice)
        self.add_violation("stuck", [(it.state, str(it.error)) for it in self.tablet.list_outbox()])

    def read_history(self):
        """Returns (lsn, cell, old, new) for each committed change."""
        feed, values = cluster.client.open_feed(self.volume, self.first_lsn), {}
        while commits := feed.read_commits():
            for commit, change in ((it, change) for it in commits for change in it.changes):
                key = next(iter(change.key.values()))
                for index, row in enumerate((change.old, change.new)):
                    for name in {*COLUMNS, "body", "value"} & set(row or ()):
                        cell = (change.table, key, name)
                        values.setdefault((commit.lsn, cell), [None, None])[index] = row[name]
        history, current_values = [], {}
        for (lsn, cell), (old, new) in values.items():
            # A table rebuild lists each row as inserted.
            old, current_values[cell] = current_values.get(cell, old), new
            if old != new and cell[0] in ("job", "note", "reading"):
                history.append((lsn, cell, old, new))
        return history

    def check_derived_rows(self):
        queries = {
            "counter": """SELECT id FROM job
                WHERE note_count != (SELECT count(*) FROM note WHERE job_id = job.id)""",
            "text_index": """SELECT id FROM note WHERE body != 'b' AND id NOT IN
                (SELECT rowid FROM note_text WHERE note_text MATCH note.body)""",
        }
        for sql in (sql for feature, sql in queries.items() if feature in self.features):
            if rows := cluster.client.query_remote(self.volume, sql).rows:
                self.add_violation("derived rows", f"{sql}: {rows}")

    def check_history(self):
        history, committed = self.read_history(), collections.Counter()
        deleted_rows = {cell[:2] for _, cell, _, new in history if new is None}
        edits_by_value = collections.defaultdict(list)
        for edit in self.edits:
            edits_by_value[edit["value"]].append(edit)
        latest_own, value_lsns = {}, {}
        for lsn, cell, old, new in history:
            old_lsn, value_lsns[cell] = value_lsns.get(cell, 0), lsn
            old_values, new_values = (old or "").split(), (new or "").split()
            added = [it for it in new_values if it[0] == "t" and it not in old_values]
            for value in added:
                edits = edits_by_value[value]
                edit = next((it for it in edits if it["cell"] == cell), edits[0])
                choices = [
                    it for it in self.choices if it["cell"] == cell and it["step"] > edit["step"]
                ]
                key = (value, cell if edit["cell"][1] is not None else None)
                if edit["cell"][1] is not None and edit["cell"] != cell:
                    self.add_violation("other_row", f"{value} of {edit['cell']} is in {cell}")
                if edit["is_failed"] and not (edit["is_append"] or len(new_values) > 1):
                    self.add_violation("discarded", f"{value} is in {cell}")
                if committed[key] and len(new_values) == 1:
                    self.add_violation("duplicate", f"{value} commits again in {cell}")
                committed[key] += 1
                if value != added[-1] or edit.get("is_forced"):
                    continue
                if latest_own.get(cell, 0) > int(value[1:]):
                    is_listed = any(it["theirs"] == old and it["is_mine"] for it in choices)
                    kind = "order after mine" if is_listed else "order"
                    kind = "order of script" if edit["is_unchecked"] else kind
                    self.add_violation(kind, f"{value} follows t{latest_own[cell]} in {cell}")
                latest_own[cell] = int(value[1:])
                is_office_value = old_values and old_values[-1][0] == "o"
                if is_office_value and old_values[-1] not in new_values:
                    listed = [it for it in choices if it["theirs"] == old]
                    is_seen = old_lsn <= max(edit["lsns"])
                    if listed and listed[-1]["is_theirs"] and value in listed[-1]["values"]:
                        self.add_violation(
                            "overwrite after theirs", f"{value} replaces {old} in {cell}"
                        )
                    elif not is_seen and not listed and not edit["is_unchecked"]:
                        self.add_violation("overwrite", f"{value} replaces {old} in {cell}")
        if self.tablet.list_outbox():
            return
        self.check_derived_rows()
        for position, edit in enumerate(self.edits):
            cell, value = edit["cell"], edit["value"]
            if committed[(value, cell if cell[1] is not None else None)]:
                continue
            later = [
                it
                for it in self.edits[position + 1 :]
                if it["cell"] == cell and not it["is_append"]
            ]
            is_given_up = any(
                it["step"] > edit["step"]
                and not it["is_mine"]
                and (it["cell"] == cell or (cell[1] is None and value in it["values"]))
                for it in self.choices
            )
            is_replaced = cell[1] is not None and any(not it["is_failed"] for it in later)
            is_own_row = isinstance(cell[1], int) and cell[1] > 400
            is_excused = edit.get("is_excused") or edit["is_failed"] or not edit["has_row"]
            may_be_deleted = cell[:2] in deleted_rows or (
                "deletes" in self.features and (is_own_row or cell[1] is None)
            )
            is_absent_row = is_own_row and all(it[1][:2] != cell[:2] for it in history)
            if not (is_excused or is_given_up or is_replaced or may_be_deleted or is_absent_row):
                self.add_violation("lost", f"{value} of {cell}")


def run_program(features, program):
    run = Run(features)
    for name, *arguments in program:
        getattr(run, f"run_{name}")(*arguments)
        if "view_check" in features and "threads" not in features:
            run.check_view()
        if run.violations:
            break
    run.check_history()
    run.tablet.close()
    shutil.rmtree(run.directory)
    cluster.client.delete_volume(run.volume)
    return run


def minimize_program(features, program, run):
    """Removes each step, statement, option and feature without which the first violation remains."""
    kind, deadline = run.violations[0][0], time.monotonic() + 25

    def try_program(new_features, new_program):
        nonlocal features, program, run
        new_run = time.monotonic() < deadline and run_program(new_features, new_program)
        if is_kept := new_run and new_run.violations and new_run.violations[0][0] == kind:
            features, program, run = new_features, new_program, new_run
        return is_kept

    for size in (6, 2, 1, 1):
        for index in reversed(range(0, len(program) - 1, size)):
            try_program(features, program[:index] + program[min(index + size, len(program) - 1) :])
    for index in range(len(program)):
        for part in (1, 2) if program[index][0] == "write" else ():
            for item in program[index][part]:
                step = list(program[index])
                step[part] = [it for it in step[part] if it is not item]
                try_program(features, [*program[:index], tuple(step), *program[index + 1 :]])
    for feature in SETUP_FEATURES & set(features):
        try_program([it for it in features if it != feature], program)
    return features, run


def read_list(name, default=""):
    return list(filter(None, os.environ.get(name, default).split(",")))


cluster = Cluster("--shards", 1)
first_seed, seed_count = (
    int(os.environ.get("FIRST_SEED", 1)),
    int(os.environ.get("SEED_COUNT", 60)),
)
counts = collections.Counter()
excluded_features = read_list("EXCLUDED_FEATURES", "threads,interruption")
for seed in range(first_seed, first_seed + seed_count):
    generator = random.Random(seed)
    features = read_list("FEATURES") or [it for it in FEATURES if generator.random() < 0.35]
    features += read_list("INCLUDED_FEATURES")
    features = [it for it in features if it not in excluded_features]
    program = generate_program(generator, features)
    run = run_program(features, program)
    kind = run.violations[0][0] if run.violations else "no violation"
    counts[kind] += 1
    if run.violations and counts[kind] == 1:
        features, run = minimize_program(features, program, run)
        setup = sorted(SETUP_FEATURES & set(features))
        print(f"seed {seed} {setup}: {run.violations[0]}", *run.log[:24], sep="\n    ", flush=True)
check_result(
    "control: programs without a violation exist", counts["no violation"], counts["no violation"]
)
for kind, count in counts.items():
    if kind != "no violation":
        check_result(kind, False, f"{count} programs")
exit_with_status()
