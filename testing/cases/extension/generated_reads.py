"""Input: a random offline transaction of the extension races a random commit of another device.
Expected: (P8.1) if the recovery of docs/reference/sqlite-extension.md commits it, its reads and the final rows
equal those of plain SQLite after that commit. False conflicts stay within FALSE_CONFLICT_LIMITS.
Fault: it commits on an outdated read.

FIRST_SEED and RACE_COUNT in the environment select other races.
"""

import os
import random
import sqlite3
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass

from support import Cluster, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """PRAGMA page_size = 512;
    CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE, status TEXT COLLATE NOCASE,
        hours REAL, budget, owner, CHECK (hours <= budget));
    CREATE INDEX job_by_owner ON job(owner DESC, status);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id INT REFERENCES job ON DELETE CASCADE, body TEXT);
    CREATE INDEX note_by_job ON note(job_id);
    CREATE TABLE tag(name TEXT PRIMARY KEY, size, color) WITHOUT ROWID;
    CREATE TABLE booking(name TEXT, amount);
    CREATE TABLE report(body);
    CREATE TABLE other(body);
    CREATE VIEW open_job AS SELECT * FROM job WHERE status = 'open';
    CREATE TRIGGER add_booking AFTER INSERT ON booking
    BEGIN UPDATE tag SET size = size + new.amount WHERE name = new.name; END;
    WITH RECURSIVE series(id) AS (SELECT 2 UNION ALL SELECT id + 2 FROM series LIMIT 150)
    INSERT INTO job SELECT id, 'code-' || iif(id % 4, id, (id - 2) || char(0) || 'x'),
        iif(id % 3, 'open', 'held'), id / 3.0, 200, nullif(id / 8, 5) FROM series;
    INSERT INTO note SELECT id, id, 'body of ' || id FROM job;
    INSERT INTO tag SELECT code, id, 'red' FROM job;"""
TEMPORARY_SQL = """CREATE TEMP VIEW own_job AS SELECT * FROM main.job;
    CREATE TEMP TABLE choice(id);
    CREATE TEMP TABLE request(id);
    CREATE TEMP TRIGGER answer AFTER INSERT ON request
    BEGIN INSERT INTO report SELECT budget FROM job WHERE id = new.id; END"""
TABLE_NAMES = ("job", "note", "tag", "booking", "report", "other")

# These reach only the rows of their keys.
KEYED_STATEMENTS = [
    "SELECT status, hours FROM job WHERE id = :id",
    "SELECT * FROM job WHERE code = :code",
    "SELECT budget FROM job WHERE id = :real_id",
    "SELECT size, color FROM tag WHERE name = :code",
    "SELECT count(*) FROM note WHERE job_id = :id",
    "UPDATE job SET status = :text WHERE code = :stored_code",
    "UPDATE job SET hours = budget / 2 WHERE id = :stored_id",
    "UPDATE tag SET color = :text WHERE name = :stored_code",
    "INSERT INTO note VALUES (:new_id, :stored_id, :text)",
]
OTHER_STATEMENTS = [
    "SELECT id FROM job WHERE hours <= :hours ORDER BY id DESC LIMIT 1",
    "SELECT code FROM job WHERE id >= :id ORDER BY id LIMIT :real_limit",
    "SELECT id FROM job INDEXED BY job_by_owner WHERE owner <= :id / 8 LIMIT :real_limit",
    "SELECT count(*) FROM job WHERE status = :text",
    "SELECT sum(budget) FROM job WHERE code <> :code AND id BETWEEN :id - 4 AND :id + 4",
    "SELECT sum(hours) FROM open_job WHERE owner = :id / 8",
    "SELECT body, budget FROM job JOIN note ON job_id = job.id WHERE code = :code ORDER BY 1",
    "SELECT color FROM job LEFT JOIN tag ON name = code WHERE id = :real_id",
    "SELECT :code IN (SELECT name FROM tag)",
    "SELECT color FROM tag WHERE size = 1000 + :stored_id",
    "SELECT color FROM tag JOIN job ON size = 1000 + id WHERE id = :stored_id",
    "SELECT identity(budget) FROM job WHERE id = identity(:id)",
    "SELECT read_body(:stored_id) FROM job WHERE id = 2",
    "SELECT hours FROM own_job WHERE id = :id",
    "INSERT INTO choice VALUES (:id); SELECT status FROM choice JOIN job USING (id) ORDER BY 1",
    "INSERT INTO request VALUES (:id)",
    "INSERT INTO booking VALUES (:stored_code, 1000)",
    "INSERT INTO booking VALUES (:code, 1000); SELECT color FROM tag WHERE size > 1000 ORDER BY 1",
    "INSERT INTO report SELECT hours FROM job WHERE owner = :id / 8 ORDER BY id",
    "INSERT INTO report VALUES ((SELECT size FROM tag WHERE name = :code))",
    "INSERT INTO job VALUES (:new_id, :code, 'open', 1, 9, :id / 8)",
    "INSERT INTO job(id, code) VALUES (:new_id, :code); DELETE FROM job WHERE id = :new_id",
    "INSERT INTO note VALUES (:new_id, :id, 'new')",
    "INSERT OR IGNORE INTO tag VALUES (:code, 1, 'new'), (:stored_code, 1, 'new')",
    "INSERT INTO tag VALUES (:code, 1, 'new') ON CONFLICT DO UPDATE SET size = length(color)",
    "INSERT INTO job(id) VALUES (:id) ON CONFLICT (id) DO UPDATE SET hours = 0 WHERE budget > 200",
    "REPLACE INTO tag VALUES (:stored_code, :stored_id, 'red')",
    "UPDATE job SET hours = 250 WHERE id = :id",
    "UPDATE job SET hours = 190 WHERE id = :id; UPDATE job SET hours = 1 WHERE id = :id",
    "UPDATE job SET owner = :id / 8 WHERE id = :stored_id",
    "UPDATE job SET hours = hours + 1 WHERE owner = :id / 8 AND status = 'OPEN'",
    "UPDATE OR IGNORE job SET code = :code WHERE id = :stored_id",
    "UPDATE job SET hours = 2 WHERE code = :code RETURNING *",
    "UPDATE note SET body = (SELECT status FROM job WHERE job.id = job_id) WHERE id = :id",
    "UPDATE note SET body = color FROM tag WHERE size = note.id AND name = :code",
    "UPDATE tag SET color = 'red' WHERE name = identity(:code)",
    "DELETE FROM job WHERE code = :code",
    "DELETE FROM note WHERE job_id IN (SELECT id FROM open_job WHERE owner = :id / 8)",
]
CONCURRENT_STATEMENTS = [
    "UPDATE job SET status = :text WHERE id = :stored_id",
    "UPDATE job SET hours = hours + 0.5 WHERE id = :stored_id",
    "UPDATE job SET budget = 300 WHERE id = :stored_id",
    "UPDATE job SET budget = 150 WHERE id = :stored_id",
    "UPDATE job SET owner = :id / 8 + 1 WHERE id = :stored_id",
    "UPDATE job SET code = 'renamed' WHERE id = :stored_id",
    "UPDATE note SET body = 'edited' WHERE id = :stored_id",
    "UPDATE tag SET size = 7 WHERE name = :stored_code",
    "UPDATE tag SET color = 'green' WHERE name = :stored_code",
    "INSERT INTO job VALUES (:id, :code, 'open', 1, 9, :id / 8)",
    "INSERT INTO note VALUES (:stored_id + 1, :stored_id, 'added')",
    "INSERT INTO tag VALUES (:code, 3, 'blue')",
    "DELETE FROM job WHERE id = :stored_id",
    "DELETE FROM tag WHERE name = :stored_code",
]
# By kind of race: the highest share of conflicts, although the two writes commute.
FALSE_CONFLICT_LIMITS = {"other table": 0.0, "other key": 0.0, "any row": 0.25}

Parameters = dict[str, object]
Write = tuple[str, Parameters]


def format_code(key: int) -> str:
    return f"code-{key}" if key % 4 else f"code-{key - 2}\0x"


def draw_parameters(generator: random.Random, keys: range, step_index: int = 0) -> Parameters:
    key, stored_key = generator.choice(keys), generator.choice(keys[::2])
    return {
        "id": key,
        "real_id": float(key),
        "code": format_code(key),
        "stored_id": stored_key,
        "stored_code": format_code(stored_key),
        "new_id": 1000 + step_index,
        "hours": stored_key / 3,
        "real_limit": 2.0,
        "text": generator.choice(["done", "do\0ne", "it's"]),
    }


@dataclass
class Program:
    """One transaction. Each step is an action, its SQL and its parameters."""

    steps: list[tuple[str, str, Parameters]]
    has_begin: bool = True
    hook_name: str = ""

    def run(self, connection: sqlite3.Connection) -> list[object]:
        """Returns all that the application has seen."""

        def read_body(rowid: int) -> bytes:
            with connection.blobopen("note", "body", rowid, readonly=True) as blob:
                return blob.read()

        def observe(function: Callable[..., object], *arguments: object) -> None:
            try:
                results.append(function(*arguments))
            except (sqlite3.IntegrityError, sqlite3.OperationalError) as error:
                assert not error.sqlite_errorname.startswith("SQLITE_IOERR"), self
                results.append(error.sqlite_errorcode & 0xFF)

        def run_statement(sql: str, parameters: Parameters) -> object:
            cursor = connection.execute(sql, parameters)
            return cursor.fetchall(), cursor.rowcount

        def open_cursor(sql: str, parameters: Parameters) -> object:
            cursors.append(connection.execute(sql, parameters))
            return cursors[-1].fetchone()

        results: list[object] = []
        cursors: list[sqlite3.Cursor] = []
        connection.create_function("identity", 1, lambda value: value, deterministic=True)
        connection.create_function("read_body", 1, read_body)
        connection.executescript(TEMPORARY_SQL)
        if self.hook_name == "trace":
            connection.set_trace_callback(len)
        elif self.hook_name == "progress":
            connection.set_progress_handler(lambda: 0, 50)
        if self.has_begin:
            connection.execute("BEGIN")
        for action, sql, parameters in self.steps:
            if action == "blob":
                observe(read_body, parameters["stored_id"])
            elif action == "cursor":
                observe(open_cursor, sql, parameters)
            else:
                script = f"SAVEPOINT trial; {sql}; ROLLBACK TO trial" if action == "undo" else sql
                for statement in script.split(";"):
                    observe(run_statement, statement, parameters)
        for cursor in cursors:
            if self.has_begin:
                observe(cursor.fetchmany, 3)
            cursor.close()
        connection.commit()
        connection.execute("DROP TRIGGER answer")
        return results


def draw_program(generator: random.Random, keys: range, is_keyed: bool) -> Program:
    statements = KEYED_STATEMENTS + ([] if is_keyed else OTHER_STATEMENTS)
    cursor_sql = "SELECT status, hours FROM job WHERE id >= :id ORDER BY id"
    steps = []
    for index in range(generator.randint(1, 4)):
        action = "run" if is_keyed else generator.choice(["run"] * 9 + ["undo", "blob", "cursor"])
        sql = cursor_sql if action == "cursor" else generator.choice(statements)
        steps.append((action, sql, draw_parameters(generator, keys, index)))
    last_step = ("run", "INSERT INTO report VALUES (:text)", steps[0][2])
    if is_keyed:
        return Program([*steps, last_step])
    hook_name = generator.choice([""] * 8 + ["trace", "progress"])
    if generator.random() < 0.8:
        return Program([*steps, last_step], True, hook_name)
    writes = [sql for sql in statements if sql[0] != "S" and ";" not in sql]
    steps = [("cursor", cursor_sql, steps[0][2]), ("run", generator.choice(writes), steps[0][2])]
    return Program(steps[generator.randrange(2) :], False, hook_name)


def read_tables(run_query: Callable[[str], object]) -> list[object]:
    return [run_query(f"SELECT * FROM {name} NOT INDEXED") for name in TABLE_NAMES]


def run_plain(*writes: Program | Write) -> tuple[list[object], list[object]]:
    """Runs `writes` in plain SQLite. Returns the results of the program, and the final rows."""
    results: list[object] = []
    with closing(sqlite3.connect(":memory:", isolation_level=None)) as connection:
        connection.deserialize(DATABASE_IMAGE)
        connection.execute("PRAGMA foreign_keys = ON")
        for write in writes:
            if isinstance(write, Program):
                results = write.run(connection)
            else:
                connection.execute(*write)
        return results, read_tables(lambda sql: connection.execute(sql).fetchall())


def draw_concurrent_write(
    generator: random.Random, program: Program, keys: range, must_commute: bool
) -> Write | None:
    """Returns a write of `keys` that changes a row, and commutes with `program` only if it must."""
    for _ in range(20):
        write = generator.choice(CONCURRENT_STATEMENTS), draw_parameters(generator, keys)
        try:
            if run_plain(write) == run_plain():
                continue
        except sqlite3.IntegrityError:
            continue
        try:
            does_commute = run_plain(write, program) == run_plain(program, write)
        except sqlite3.IntegrityError:
            does_commute = False
        if does_commute == must_commute:
            return write
    return None


def run_race(seed: int) -> tuple[str, str, str]:
    """Returns the kind of the race, its outcome and its description."""
    generator = random.Random(seed)
    kind = ["same rows", "same rows", "same rows", "any row", "other key", "other table"][seed % 6]
    first_key = generator.randrange(4, 280, 2)
    keys = range(first_key, first_key + 4)
    program = draw_program(generator, keys, kind == "other key")
    write: Write | None = ("INSERT INTO other VALUES (1)", {})
    if kind != "other table":
        other_keys = {"any row": range(2, 300), "other key": range(keys.stop + 2, keys.stop + 6)}
        write = draw_concurrent_write(
            generator, program, other_keys.get(kind, keys), kind != "same rows"
        )
    if write is None:
        return kind, "skipped", ""
    description = f"seed {seed}: {[step[:2] for step in program.steps]} after {write[0]}"
    volume = cluster.create_volume(SETUP_SQL)
    with closing(open_offline_extension(cluster, volume)) as connection:
        results = program.run(connection)
        if not call_function(connection, "lazypage_outbox()"):
            return kind, "skipped", ""
        with cluster.open_replica(volume) as other_replica:
            sql, parameters = write
            other_replica.execute(sql, {n: v for n, v in parameters.items() if f":{n}" in sql})
        if conflicts := recover_commits(connection):
            return kind, "listed", f"{description}: {conflicts[0]['rows'][:1]}"
        rows = read_tables(lambda sql: connection.execute(sql).fetchall())
    is_correct = (results, rows) == run_plain(write, program)
    return kind, "committed" if is_correct else "outdated", description


with closing(sqlite3.connect(":memory:")) as setup_connection:
    DATABASE_IMAGE = setup_connection.executescript(SETUP_SQL).connection.serialize()
cluster = Cluster("--shards", 1)
first_seed = int(os.environ.get("FIRST_SEED", "0"))
seeds = range(first_seed, first_seed + int(os.environ.get("RACE_COUNT", "480")))
with ThreadPoolExecutor(4) as executor:
    races = list(executor.map(run_race, seeds))
counts = Counter(race[:2] for race in races)
outdated = [description for _, outcome, description in races if outcome == "outdated"]
check_result(
    "control: races of the same rows", counts["same rows", "listed"] > len(seeds) / 4, counts
)
check_result("no outdated read commits", not outdated, f"{len(outdated)} did: {outdated[:3]}")
for race_kind, limit in FALSE_CONFLICT_LIMITS.items():
    listed = [race[2] for race in races if race[:2] == (race_kind, "listed")]
    race_count = len(listed) + counts[race_kind, "committed"]
    check_result(
        f"false conflicts, {race_kind}",
        race_count > len(seeds) / 8 and len(listed) <= limit * race_count,
        f"{len(listed)} of {race_count}: {listed[:3]}",
    )
exit_with_status()
