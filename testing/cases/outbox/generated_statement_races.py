"""Input: offline, a tablet queues one to five `checked` writes from STATEMENTS. Each also inserts a
marker row. An office commits one to three such statements. The tablet then resolves every conflict
with one choice, in a random order.
Expected:
- `overwrite`: a value or row that the office stored stays, unless it was listed and "mine" was chosen.
- `stuck`, `refused`: the outbox drains within MAX_RESOLUTION_COUNT resolutions. If one choice raises
  `InvalidArgument`, the other succeeds.
- `lost`: a write's marker commits, unless a conflict that lists it as discardable has discarded the write.
- `relisted`: "mine" or "theirs" for an assigned value does not lead to a second listing of that value.
- `variant`: with missing pages, 70 unrelated writes in between, large parameters or a reopening, the
  same writes commit, and the same rows result (L5).
Fault: a violation of one of these. The first programs of each kind are minimized and printed.

Variables: FIRST_SEED, SEED_COUNT, VARIANT_PERCENT.
"""

import collections
import os
import random
import re
import shutil

from support import Cluster, capture_error, check_result, exit_with_status

MAX_RESOLUTION_COUNT = 10
SETUP_SQL = """
    CREATE TABLE marker(name TEXT PRIMARY KEY);
    CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE, status TEXT, owner INT, data TEXT,
        parent_id INT REFERENCES job ON DELETE SET NULL);
    CREATE TABLE note(id INTEGER PRIMARY KEY AUTOINCREMENT, job_id REFERENCES job ON DELETE CASCADE, body);
    CREATE TABLE tag(name TEXT PRIMARY KEY COLLATE NOCASE, color TEXT);
    CREATE TABLE job_tag(job_id REFERENCES job ON DELETE CASCADE,
        name REFERENCES tag ON UPDATE CASCADE ON DELETE CASCADE, author, PRIMARY KEY (job_id, name)) WITHOUT ROWID;
    CREATE TABLE step(job_id INT, position INT, body TEXT, PRIMARY KEY (job_id, position));
    CREATE TABLE stock(part TEXT PRIMARY KEY, quantity INT CHECK (quantity >= 0));
    CREATE TABLE timesheet(day TEXT PRIMARY KEY, body TEXT);
    CREATE TABLE archive(id INTEGER PRIMARY KEY, body TEXT);
    CREATE VIEW open_job AS SELECT id, status, owner FROM job;
    CREATE TRIGGER edit_open_job INSTEAD OF UPDATE OF status ON open_job
    BEGIN UPDATE job SET status = new.status WHERE id = old.id; END;
    INSERT INTO job VALUES (1, 'A', 'open', NULL, '{}', NULL), (2, 'B', 'open', 7, '{}', 1), (3, 'C', 'done', 7, '{}', 1);
    INSERT INTO note VALUES (1, 1, 'first'), (2, 2, 'second'), (3, 3, 'third');
    INSERT INTO tag VALUES ('gas', 'red');
    INSERT INTO job_tag VALUES (1, 'gas', 'base');
    INSERT INTO step VALUES (1, 1, 'first'), (1, 2, 'second');
    CREATE TABLE position(value);
    INSERT INTO stock VALUES ('valve', 3);"""
KEY_SIZES = {
    "job": 1,
    "note": 1,
    "tag": 1,
    "job_tag": 2,
    "step": 2,
    "stock": 1,
    "timesheet": 1,
    "archive": 1,
}
# $V is a unique text, $J a job's id, and $N a note's.
STATEMENTS = {
    "job": (
        "UPDATE job SET status = $V WHERE id = $J",
        "UPDATE job SET status = $V WHERE id = $J",
        "UPDATE job SET status = $V WHERE owner = 7",
        "UPDATE job SET owner = 7, status = $V WHERE id = $J AND owner IS NULL",
        "UPDATE job SET owner = NULL WHERE id = $J",
        "UPDATE job SET data = json_set(data, '$.' || $V, 1) WHERE id = $J",
        "UPDATE open_job SET status = $V WHERE id = $J",
        "UPDATE job SET code = $V WHERE id = $J",
        "SELECT status FROM job WHERE id = $J",
    ),
    "note": (
        "INSERT INTO note(job_id, body) VALUES ($J, $V)",
        "UPDATE note SET body = $V WHERE id = $N",
        "UPDATE note SET body = $V WHERE job_id = $J",
        "UPDATE note SET job_id = $J WHERE id = $N",
        "DELETE FROM note WHERE id = $N",
        "DELETE FROM note WHERE job_id = $J",
        "INSERT INTO archive(body) SELECT body FROM note WHERE job_id = $J",
    ),
    "structure": (
        "DELETE FROM job WHERE id = $J",
        "DELETE FROM job WHERE status = 'done'",
        "UPDATE job SET parent_id = $J WHERE id = 3",
        "INSERT INTO job(code, status, parent_id) VALUES ($V, 'open', $J)",
        "INSERT INTO job(code, status) VALUES ('X', $V) ON CONFLICT(code) DO UPDATE SET status = excluded.status",
        "UPDATE job SET status = $V WHERE code = 'X'",
    ),
    "tag": (
        "INSERT OR IGNORE INTO tag VALUES ('leak', $V)",
        "INSERT OR IGNORE INTO tag VALUES ('leak', $V); INSERT OR IGNORE INTO job_tag VALUES ($J, 'leak', $V)",
        "INSERT OR REPLACE INTO job_tag VALUES ($J, 'gas', $V)",
        "DELETE FROM job_tag WHERE job_id = $J",
        "UPDATE tag SET name = 'fuel' WHERE name = 'gas'",
        "UPDATE tag SET color = $V WHERE name = 'gas'",
        "UPDATE job_tag SET author = $V WHERE job_id = $J",
    ),
    "step": (
        "INSERT INTO step SELECT 1, max(position) + 1, $V FROM step WHERE job_id = 1",
        "UPDATE step SET body = $V WHERE job_id = 1 AND position = $N",
        "DELETE FROM step WHERE job_id = 1; INSERT INTO step VALUES (1, 1, $V), (1, 2, $V)",
        "DELETE FROM step WHERE job_id = 1 AND position = $N",
        "INSERT OR REPLACE INTO step VALUES (1, $N, $V)",
    ),
    "timesheet": (
        "UPDATE stock SET quantity = quantity - 2 WHERE part = 'valve'",
        "UPDATE stock SET quantity = quantity + 5 WHERE part = 'valve'",
        "INSERT INTO timesheet VALUES ('monday', $V) ON CONFLICT DO UPDATE SET body = excluded.body",
        "INSERT OR REPLACE INTO timesheet VALUES ('monday', $V)",
        "UPDATE job SET data = json_quote('monday'), status = 'monday' WHERE id = $J",
    ),
}


def generate_sql(generator, statements, value):
    sql = generator.choice(statements).replace("$V", f"'{value}'")
    return sql.replace("$J", generator.choice("1123")).replace("$N", generator.choice("123"))


def read_cells(volume):
    """Returns {(table, key, column): value}."""
    cells = {}
    for table, key_size in KEY_SIZES.items():
        result = cluster.client.query_remote(volume, f"SELECT * FROM {table}")
        for row in result.rows:
            cells |= {
                (table, row[:key_size], name): it
                for name, it in zip(result.columns, row, strict=False)
            }
    return cells


def run_program(writes, office_writes, choice, index, variant):
    """Returns the first violation or None, and the log."""
    violation, log, results = run_variant(writes, office_writes, choice, index, {})
    if violation or not variant:
        return violation, log
    accepted = [it if f"m{position}" in results[0] else None for position, it in enumerate(writes)]
    violation, variant_log, variant_results = run_variant(
        accepted, office_writes, choice, index, variant
    )
    log += [
        f"variant {variant}",
        *(it for it in variant_log if not it.startswith(("tablet", "office"))),
    ]
    names = ("accepted writes", "first sync", "final rows")
    for name, expected, actual in zip(names, results, variant_results, strict=False):
        if expected != actual:
            log.append(f"{name}: missing {expected - actual}, additional {actual - expected}")
            violation = (
                violation
                or f"{name}{' additional' * (name == 'first sync' and bool(actual - expected))}"
            )
            break
    return violation and f"variant {violation}", log


def run_variant(writes, office_writes, choice, index, variant):
    volume, directory, log, results = (
        cluster.create_volume(SETUP_SQL),
        cluster.create_path(),
        [],
        [],
    )
    tablet = cluster.client.open_replica(volume, directory)
    tablet.sync()
    for table in variant.get("tables", ()):
        tablet.query(f"SELECT * FROM {table} NOT INDEXED")
    if "tables" not in variant:
        tablet.query("PRAGMA integrity_check")
    tablet.set_offline(True)
    results.append(queue_writes(tablet, log, writes, variant))
    if variant.get("reopens"):
        tablet.close()
        tablet = cluster.client.open_replica(volume, directory)
    tablet.set_offline(False)
    violation = check_program(volume, tablet, log, results, office_writes, choice, index)
    tablet.close()
    shutil.rmtree(directory)
    cluster.client.delete_volume(volume)
    return violation, log, results


def queue_writes(tablet, log, writes, variant):
    """Returns the markers of the accepted writes."""
    markers = set()
    for position, statements in enumerate(writes):
        if statements is None:
            continue
        sql = "; ".join([*statements, f"INSERT INTO marker VALUES ('m{position}')"])
        parameters = None
        if position == variant.get("photo_index"):
            sql, parameters = (
                f"{sql}; INSERT INTO position VALUES (:photo)",
                {"photo": os.urandom(140000)},
            )
        if not capture_error(tablet.queue_script, sql, parameters)[1]:
            markers.add(f"m{position}")
            log.append(f"tablet m{position}: {'; '.join(statements)}")
        for _ in range(70 * (position == variant.get("padding_index"))):
            tablet.queue_script(
                "INSERT INTO position VALUES (?)", (os.urandom(variant["padding_bytes"]),)
            )
    return markers


def read_markers(volume):
    return {row[0] for row in cluster.client.query_remote(volume, "SELECT * FROM marker").rows}


def check_program(volume, tablet, log, results, office_writes, choice, index):
    markers = set(results[0])
    for sql in office_writes:
        if not capture_error(cluster.client.execute_remote, volume, sql)[1]:
            log.append(f"office: {sql}")
    office_cells = read_cells(volume)
    overwritable, resolved_cells, violation = set(), set(), None
    for count in range(MAX_RESOLUTION_COUNT + 1):
        failed_writes = tablet.sync().conflicts
        if count == 0:
            results.append(read_markers(volume))
            log.append(
                f"sync: {[it.state for it in failed_writes][:6]}, committed {sorted(results[1])}"
            )
        if not failed_writes:
            break
        conflicts = tablet.list_conflicts()
        if count == MAX_RESOLUTION_COUNT or not conflicts:
            return f"stuck {choice}"
        conflict = conflicts[index % len(conflicts)]
        rows, ids = conflict.rows, [conflict.transaction_id, *conflict.blocked_ids]
        is_gone = any(it.is_deleted_by_them and it.cause == "assigned" for it in rows)
        is_failed = all(it.cause == "failed" for it in rows) and count > 3
        resolution = "theirs" if is_gone or is_failed else choice
        outbox = {it.transaction_id: str(it.statements) for it in tablet.list_outbox()}
        names = [re.findall(r"'(m\d)'", outbox[it]) for it in ids]
        error = capture_error(tablet.resolve_conflict, conflict, resolution)[1]
        if error and error.kind == "InvalidArgument" and not is_gone:
            resolution = "mine" if resolution == "theirs" else "theirs"
            error = capture_error(tablet.resolve_conflict, conflict, resolution)[1]
        if error and "has no recording" in str(error):
            markers -= set(re.findall(r"'(m\d)'", outbox[error.transaction_id]))
            tablet.discard_write(error.transaction_id)
            continue
        listing = [
            (
                it.table,
                *it.key.values(),
                it.cause,
                *[(c.name, c.base, c.mine, c.theirs) for c in it.columns],
            )
            + ("deleted by them",) * it.is_deleted_by_them
            + ("deleted by me",) * it.is_deleted_by_me
            for it in rows
        ]
        log.append(f"{resolution} {names} {str(conflict.error)[:45]!r} {listing}: {error}")
        if error:
            return f"refused {resolution} " + re.sub(r"[0-9a-f-]{20,}|\d+", "#", str(error))[:60]
        if resolution == "theirs" and all(it.cause != "assigned" for it in rows):
            markers -= {it.key["name"] for it in rows if it.table == "marker"}
        cells = {
            (it.table, tuple(it.key.values()), c.name, c.theirs) for it in rows for c in it.columns
        }
        if any(it.cause == "failed" for it in rows) and "never" in str(conflict.error):
            violation = violation or "void key"
        if (
            cells & resolved_cells
            and len(conflicts) == 1
            and count == 1
            and rows[0].cause == "assigned"
        ):
            violation = violation or "relisted"
        resolved_cells |= cells
        if resolution == "mine":
            overwritable |= {(it.table, tuple(it.key.values())) for it in rows}
    final_cells = read_cells(volume)
    for cell, value in office_cells.items():
        is_changed = cell not in base_cells or base_cells[cell] != value
        is_kept = final_cells.get(cell, ()) == value or cell[0] == "stock"
        is_listed = cell[:2] in overwritable or (cell[0], ()) in overwritable
        if (
            is_changed
            and not is_kept
            and not is_listed
            and str(value).startswith(("o", '{"o'))
            and value != "open"
        ) and value not in final_cells.values():
            log.append(f"{cell} was {value}, is {final_cells.get(cell)}")
            return f"overwrite {choice}"
    cells = (re.sub(r"\d{10,}", "rowid", str(it)) for it in final_cells.items())
    results.append({*cells, *read_markers(volume)})
    if markers - read_markers(volume):
        return f"lost {choice}"
    if cluster.client.query_remote(volume, "PRAGMA foreign_key_check").rows:
        return "orphan"
    return violation


def minimize_program(kind, writes, office_writes, *arguments):
    for position in reversed(range(len(office_writes))):
        candidate = office_writes[:position] + office_writes[position + 1 :]
        if run_program(writes, candidate, *arguments)[0] == kind:
            office_writes = candidate
    for position in reversed(range(len(writes))):
        for kept in ([], [writes[position][:1]], [writes[position][1:]]):
            candidate = writes[:position] + kept + writes[position + 1 :]
            if candidate != writes and run_program(candidate, office_writes, *arguments)[0] == kind:
                writes = candidate
                break
    return run_program(writes, office_writes, *arguments)[1]


cluster = Cluster("--shards", 1)
base_cells, counts = read_cells(cluster.create_volume(SETUP_SQL)), collections.Counter()
first_seed, seed_count = (
    int(os.environ.get("FIRST_SEED", 1)),
    int(os.environ.get("SEED_COUNT", 60)),
)
for seed in range(first_seed, first_seed + seed_count):
    generator = random.Random(seed)
    groups = generator.sample(sorted(STATEMENTS), generator.choice((1, 2, 2)))
    statements = [sql for group in groups for sql in STATEMENTS[group]]
    writes = [
        [
            generate_sql(generator, statements, f"t{it}{part}")
            for part in range(generator.choice((1, 1, 2)))
        ]
        for it in range(generator.randint(1, 5))
    ]
    office_writes = [
        generate_sql(generator, statements, f"o{it}") for it in range(generator.randint(1, 3))
    ]
    program = (
        writes,
        office_writes,
        generator.choice(("mine", "theirs")),
        generator.choice((0, 0, -1)),
    )
    variant = {}
    if generator.random() * 100 < int(os.environ.get("VARIANT_PERCENT", 50)):
        variant = {
            "tables": generator.sample([*KEY_SIZES, "marker"], generator.choice((0, 1, 4, 7, 9))),
            "reopens": generator.random() < 0.3,
            "photo_index": generator.choice((None, None, None, 0, 1)),
            "padding_index": generator.choice((None, None, None, 0, 1)),
            "padding_bytes": generator.choice((10, 3000)),
        }
    program += (variant,)
    kind = run_program(*program)[0] or "no violation"
    counts[kind] += 1
    if kind != "no violation" and counts[kind] == 1:
        log = minimize_program(kind, *program)
        print(f"seed {seed}: {kind}", *log[:14], *log[14:][-1:], sep="\n    ", flush=True)
check_result(
    "control: programs without a violation exist", counts["no violation"], counts["no violation"]
)
for kind, count in counts.items():
    if kind != "no violation":
        check_result(kind, False, f"{count} programs")
exit_with_status()
