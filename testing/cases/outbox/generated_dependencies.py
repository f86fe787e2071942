"""Input: offline, a tablet queues two to six writes from STATEMENTS, in `checked` or `script` mode, with a full or a
partial cache. One or two of them also contain an edit that the office makes fail. The office then undoes its change,
and the tablet retries or forces each failed write in order.
Expected, against the same writes in plain SQLite:
- `dependent commits`: a write that commits in the first sync changes the same rows as it does after all earlier writes.
- `order`: if the outbox drains, the rows are those of all writes in their order.
- `independent is blocked`: with a full cache, an edit of one row of a table that no other write uses always commits.
Fault: a violation of one of these.

Variables: FIRST_SEED, SEED_COUNT.
"""

import collections
import dataclasses
import os
import random
import sqlite3

import lazypage
from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE marker(id INTEGER PRIMARY KEY);
    CREATE TABLE gate(id INTEGER PRIMARY KEY, is_open INT, is_used INT);
    CREATE TABLE setting(id INTEGER PRIMARY KEY, value TEXT);
    CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE, status TEXT, memo TEXT);
    CREATE TABLE note(name TEXT PRIMARY KEY, job_id INT REFERENCES job ON DELETE CASCADE, body TEXT);
    CREATE TABLE report(name TEXT PRIMARY KEY, body TEXT);
    CREATE TABLE visit(job_id INT, label TEXT, author TEXT, PRIMARY KEY (job_id, label));
    CREATE TABLE reading(name TEXT PRIMARY KEY, job_id INT, label TEXT);
    INSERT INTO gate VALUES (0, 1, 0), (1, 1, 0), (2, 1, 0), (3, 1, 0), (4, 1, 0), (5, 1, 0);
    INSERT INTO setting SELECT id + 100, NULL FROM gate;
    INSERT INTO job VALUES (11, 'A', 'open', 'a'), (12, 'B', 'open', 'b'), (13, 'C', 'done', 'c');
    INSERT INTO note VALUES ('first', 11, 'a'), ('second', 12, 'b');"""
TABLES = ("job", "note", "report", "visit", "reading", "setting")
QUERIES = (
    *(f"SELECT '{table}', * FROM {table}" for table in TABLES),
    "SELECT 'parent', name, visit.rowid IS NULL FROM reading LEFT JOIN visit USING (job_id, label)",
)
# $V is a unique text, $J a job's id, and $C a code.
STATEMENTS = (
    (
        "UPDATE job SET status = $V WHERE id = $J",
        "UPDATE job SET status = 'open' WHERE id = $J",
        "UPDATE job SET memo = status WHERE id = $J",
        "UPDATE job SET memo = $V WHERE id = $J AND status = 'open'",
        "UPDATE job SET memo = $V WHERE status = 'open'",
        "DELETE FROM job WHERE status = 'done'",
        "UPDATE job SET memo = (SELECT memo FROM job WHERE id = $J) WHERE id = 13",
    ),
    (
        "UPDATE job SET code = $C WHERE id = $J",
        "UPDATE job SET code = $V WHERE id = $J",
        "UPDATE job SET status = $V WHERE code = $C",
        "INSERT OR REPLACE INTO job VALUES (14, $C, $V, NULL)",
        "INSERT INTO job VALUES (15, $C, $V, NULL) ON CONFLICT(code) DO UPDATE SET status = $V",
    ),
    (
        "UPDATE note SET job_id = $J WHERE name = 'first'",
        "UPDATE note SET body = $V WHERE name = 'first'",
        "INSERT INTO note VALUES ($V, $J, $V)",
        "INSERT INTO report SELECT $V, body FROM note WHERE name = 'first'",
        "DELETE FROM note WHERE name = 'first'",
        "DELETE FROM note WHERE job_id = $J",
        "DELETE FROM job WHERE id = $J",
    ),
    (
        "INSERT INTO visit VALUES (11, $C, $V)",
        "INSERT INTO reading VALUES ($V, 11, $C)",
        "UPDATE visit SET author = $V WHERE job_id = 11 AND label = $C",
    ),
)


@dataclasses.dataclass
class Write:
    sql: str
    mode: str
    is_refused: bool
    changed_rows: set[tuple]


def open_model() -> sqlite3.Connection:
    model = sqlite3.connect(":memory:", isolation_level=None)
    model.executescript(f"PRAGMA foreign_keys = ON; {SETUP_SQL}")
    return model


def read_rows(model: sqlite3.Connection) -> set[tuple]:
    return {row for query in QUERIES for row in model.execute(query)}


def list_cells(rows: set[tuple]) -> set[tuple]:
    """Returns each value with its table, its row's key and its column index."""
    key_sizes = collections.defaultdict(lambda: 2, visit=3)
    return {(*row[: key_sizes[row[0]]], *cell) for row in rows for cell in enumerate(row)}


def run_in_model(model: sqlite3.Connection, sql: str) -> set[tuple]:
    """Returns the cells that `sql` stores, and the keys of the rows that it deletes."""
    old_cells = list_cells(read_rows(model))
    try:
        model.execute(sql)
    except sqlite3.IntegrityError:
        return set()
    new_cells = list_cells(read_rows(model))
    return (new_cells - old_cells) | {cell for cell in old_cells - new_cells if cell[-2] == 0}


def generate_writes(generator: random.Random, model: sqlite3.Connection) -> list[Write]:
    templates = [
        sql for group in generator.sample(STATEMENTS, 2)[: generator.randint(1, 2)] for sql in group
    ]
    templates.append("UPDATE setting SET value = $V WHERE id = $S")
    write_count, writes = generator.randint(2, 6), []
    refused_indexes = {generator.randrange(write_count - 1) for _ in range(2)}
    for attempt in range(40):
        sql = generator.choice(templates).replace("$V", f"'v{attempt}'")
        sql = sql.replace("$J", generator.choice(("11", "11", "12", "13")))
        sql = sql.replace("$C", generator.choice(("'A'", "'X'"))).replace(
            "$S", f"{100 + len(writes)}"
        )
        model.execute("BEGIN")
        changed_rows = run_in_model(model, sql)
        is_valid = changed_rows and not any(
            row[0] == "parent" and row[2] for row in read_rows(model)
        )
        model.execute("COMMIT" if is_valid else "ROLLBACK")
        if is_valid:
            mode = generator.choice(("checked", "script"))
            writes.append(Write(sql, mode, len(writes) in refused_indexes, changed_rows))
        if len(writes) == write_count:
            break
    return writes


def queue_writes(tablet: lazypage.Replica, writes: list[Write]) -> None:
    for index, write in enumerate(writes):
        statements = [write.sql, f"INSERT INTO marker VALUES ({1000 + index})"]
        if write.is_refused:
            statements.append(f"UPDATE gate SET is_used = 1 WHERE id = {index} AND is_open")
        tablet.queue_script("; ".join(statements), mode=write.mode)


def find_violation(seed: int) -> tuple[str, str] | None:
    generator, model = random.Random(seed), open_model()
    writes = generate_writes(generator, model)
    resident_tables = generator.choice((None, None, [], generator.sample(TABLES, 3)))
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_replica(volume) as tablet:
        if resident_tables is None:
            tablet.query("PRAGMA integrity_check")
        for table in resident_tables or ():
            tablet.query(f"SELECT * FROM {table} NOT INDEXED")
        queue_writes(tablet, writes)
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 0")
        failed_writes = tablet.sync().conflicts
        markers = cluster.client.query_remote(volume, "SELECT id - 1000 FROM marker").rows
        committed_indexes = sorted(index for (index,) in markers)
        cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 1")
        is_forced = generator.random() < 0.5
        if is_forced:
            for write in failed_writes:
                tablet.force_write(write.transaction_id)
        else:
            for write in failed_writes:
                if write.state == "refused":
                    tablet.retry_write(write.transaction_id)
        is_drained = not tablet.sync().conflicts
    rows = {row for query in QUERIES for row in cluster.client.query_remote(volume, query).rows}
    cluster.client.delete_volume(volume)
    program = "".join(f"\n    {it.mode}{', refused' * it.is_refused}: {it.sql}" for it in writes)
    detail = (
        f"resident {resident_tables}, first sync {committed_indexes}, force {is_forced}{program}"
    )
    counts["blocked writes"] += sum(write.state == "blocked" for write in failed_writes)
    counts["drained outboxes"] += is_drained
    partial_model = open_model()
    for index, write in enumerate(writes):
        if index in committed_indexes:
            if run_in_model(partial_model, write.sql) != write.changed_rows:
                return "dependent commits", detail
        elif "setting" in write.sql and not write.is_refused and resident_tables is None:
            return "independent is blocked", detail
    return ("order", detail) if is_drained and rows != read_rows(model) else None


cluster, counts = Cluster("--shards", 1), collections.Counter()
first_seed, seed_count = (
    int(os.environ.get("FIRST_SEED", 1)),
    int(os.environ.get("SEED_COUNT", 100)),
)
violations = collections.defaultdict(list)
for seed in range(first_seed, first_seed + seed_count):
    if violation := find_violation(seed):
        violations[violation[0]].append(seed)
        print(f"seed {seed}: {violation[0]}; {violation[1]}", flush=True)
check_result("control: writes are blocked, and outboxes drain", len(+counts) == 2, dict(counts))
for kind in ("dependent commits", "order", "independent is blocked"):
    check_result(kind, not violations[kind], f"seeds {violations[kind]}")
exit_with_status()
