"""Input: generated histories on a table whose rows all have equal values. A model numbers each inserted
row. An offline device queues writes on the rows that it sees, some of which it has stored itself. Other
writers delete, insert, replace, move and edit rows in every mode and through the extension. They also
rename and rebuild the table, run VACUUM, and restore the volume.
Expected: (P8.2, W19) a queued write commits only on the number that it saw, and always if that row is
still there. Two further conflicts are allowed, and counted: an edit of the other column where values
decide, and a restore that brings back a row which had been replaced.
A conflict lists a replaced row, and `mine` applies the write to its successor.

`generated_row_identity.py FIRST_SEED SEED_COUNT` runs other histories.
"""

import contextlib
import dataclasses
import itertools
import random
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from support import (
    MODES,
    Cluster,
    build_series,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    get_json,
    upload_outbox,
)

ROW_COUNT = 6
COLUMNS = "(id INTEGER PRIMARY KEY, status DEFAULT 'open', priority DEFAULT 0)"
SETUP_SQL = f"""CREATE TABLE job{COLUMNS}; CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    CREATE TABLE note(job_id REFERENCES job, text); CREATE TABLE report(text);
    {build_series(ROW_COUNT)} INSERT INTO job(id) SELECT n FROM series;"""
REBUILD_STEPS = [
    f"CREATE TABLE new_job{COLUMNS}",
    "INSERT INTO new_job SELECT id, status, priority FROM job",
    "DROP TABLE job",
    "ALTER TABLE new_job RENAME TO job",
]
# Each kind of queued write, with the query that has a row once it has committed.
QUEUED_WRITES = {
    "update": (
        "UPDATE job SET status = 'done' WHERE id = {0}",
        "SELECT 1 FROM job WHERE id = {0} AND status = 'done'",
    ),
    "child": ("INSERT INTO note VALUES ({0}, 'new')", "SELECT 1 FROM note WHERE job_id = {0}"),
    "token": ("INSERT INTO report VALUES ('job{0}')", "SELECT 1 FROM report WHERE text = 'job{0}'"),
}


@dataclasses.dataclass(frozen=True)
class Row:
    number: int
    priority: int = 0


class History:
    """One volume, and the model of its table `job`."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        sequential_sql = "INSERT INTO lazypage_sequential_table VALUES ('job')" * (seed % 2)
        self.volume = cluster.create_volume(SETUP_SQL + sequential_sql)
        self.office = cluster.open_replica(self.volume)
        self.numbers = itertools.count()
        self.rows = {rowid: Row(next(self.numbers)) for rowid in range(1, ROW_COUNT + 1)}
        self.rewritten_numbers: set[int] = set()
        self.snapshots: list[tuple[int, dict[int, Row]]] = []
        self.table = "job"
        self.log: list[str] = []

    def commit_sql(self, sql: str, *writers: str) -> None:
        writer = self.random.choice(writers or (*MODES, "extension"))
        self.log.append(f"{writer}: {sql}")
        if writer == "extension":
            if sql.startswith("ALTER"):
                self.rewrite_all_rows()
            connection = connect_extension(self.volume, cluster.create_path())
            with contextlib.closing(connection):
                connection.executescript(sql if sql == "VACUUM" else f"BEGIN; {sql}; COMMIT")
        else:
            self.office.execute(sql, mode=writer)
        self.office.sync()

    def number_new_rows(self) -> None:
        for (rowid,) in self.office.query(f"SELECT id FROM {self.table}").rows:
            self.rows.setdefault(rowid, Row(next(self.numbers)))

    def change_row(self) -> None:
        table, rowids = self.table, sorted(self.rows)
        free_rowids = [rowid for rowid in range(1, 3 * ROW_COUNT) if rowid not in self.rows]
        rowid = self.random.choice([*rowids, *rowids[-1:] * 2] or [0])
        insert_sql = f"INSERT INTO {table} DEFAULT VALUES"
        delete_sql = f"DELETE FROM {table} WHERE id = {rowid}"
        actions = ["delete", "delete", "explicit", "explicit", "reuse", "replace", "move", "edit"]
        match self.random.choice(["insert", *(actions if rowids else [])]):
            case "insert":
                self.commit_sql(insert_sql)
            case "explicit":
                self.commit_sql(f"INSERT INTO {table}(id) VALUES ({free_rowids[0]})")
            case "delete":
                self.commit_sql(delete_sql)
                del self.rows[rowid]
            case "reuse":
                self.commit_sql(f"{delete_sql}; {insert_sql}; INSERT INTO report VALUES ('reuse')")
                del self.rows[rowid]
            case "replace":
                values = f"{rowid}, 'open', {self.rows[rowid].priority}"
                self.commit_sql(
                    f"REPLACE INTO {table} VALUES ({values}); INSERT INTO report VALUES ('replace')"
                )
                self.rewritten_numbers.add(self.rows[rowid].number)
            case "move":
                self.commit_sql(f"UPDATE {table} SET id = {free_rowids[0]} WHERE id = {rowid}")
                self.rows[free_rowids[0]] = Row(next(self.numbers), self.rows.pop(rowid).priority)
            case "edit":
                self.commit_sql(f"UPDATE {table} SET priority = priority + 1")
                self.rows = {
                    key: Row(row.number, row.priority + 1) for key, row in self.rows.items()
                }
        self.number_new_rows()

    def rewrite_all_rows(self) -> None:
        self.rewritten_numbers.update(range(next(self.numbers)))

    def run_step(self) -> None:
        lsn = self.office.query("SELECT 1").lsn
        self.snapshots.append((lsn, dict(self.rows)))
        match self.random.choice(
            ["rename", "rebuild", "steps", "vacuum", "restore", *["row"] * 16]
        ):
            case "rename":
                self.commit_sql("ALTER TABLE job RENAME TO task")
                self.table = "task"
                self.change_row()
                self.commit_sql("ALTER TABLE task RENAME TO job")
                self.table = "job"
            case "rebuild":
                self.commit_sql("; ".join(REBUILD_STEPS), *MODES)
            case "steps":
                for sql in REBUILD_STEPS:
                    self.commit_sql(sql, *MODES)
                self.rewrite_all_rows()
            case "vacuum":
                self.commit_sql("VACUUM", "strict")
            case "restore":
                restored_lsn, rows = self.random.choice(self.snapshots)
                self.log.append(f"restore {restored_lsn} of {lsn}")
                get_json("volume", "restore", self.volume, "--to", restored_lsn, "--base", lsn)
                self.office.sync()
                self.rows = dict(rows)
                self.rewrite_all_rows()
            case "row":
                self.change_row()


def run_history(seed: int) -> tuple[Counter[str], list[str]]:
    """Returns the number of writes with each outcome, and the violations."""
    history = History(seed)
    with history.office, cluster.open_resident_replica(history.volume) as device:
        if history.random.random() < 0.4:
            # The device's view has this row, but its snapshot may not.
            rowid, mode = history.random.randint(1, ROW_COUNT), history.random.choice(MODES)
            history.log.append(f"own {mode} replacement of {rowid}")
            device.execute("DELETE FROM job WHERE id = ?", (rowid,), mode=mode)
            device.execute("INSERT INTO job(id) VALUES (?)", (rowid,), mode=mode)
            history.rows[rowid] = Row(next(history.numbers))
            history.office.sync()
        device.set_offline(True)
        seen_rows = dict(history.rows)
        kinds = {rowid: history.random.choice(list(QUEUED_WRITES)) for rowid in seen_rows}
        tokens = {}
        for rowid, kind in kinds.items():
            if kind == "token":
                tokens[rowid] = device.query(
                    "SELECT status FROM job WHERE id = ?", (rowid,)
                ).read_token
            else:
                device.execute(QUEUED_WRITES[kind][0].format(rowid), mode="checked")
        for _ in range(history.random.randint(2, 8)):
            history.run_step()
        upload_outbox(device)
        for rowid, token in tokens.items():
            sql, mode = QUEUED_WRITES["token"][0].format(rowid), history.random.choice(MODES)
            capture_error(device.execute, sql, mode=mode, based_on=token)
            device.sync()

        def is_committed(rowid: int) -> bool:
            return bool(device.query(QUEUED_WRITES[kinds[rowid]][1].format(rowid)).rows)

        outcomes: Counter[str] = Counter()
        violations, replaced_rowids = [], set()
        for rowid, seen in seen_rows.items():
            row = history.rows.get(rowid)
            if row is None or row.number != seen.number:
                outcome = "deleted" if row is None else "replaced"
                is_correct = not is_committed(rowid)
            elif any(rows.get(rowid, row).number != row.number for _, rows in history.snapshots):
                outcome, is_correct = "restored after its replacement", True
            elif row != seen and row.number in history.rewritten_numbers:
                outcome, is_correct = "rewritten with other values", True
            else:
                outcome, is_correct = "kept", is_committed(rowid)
            outcomes[outcome] += 1
            if not is_correct:
                violations.append(f"wrong outcome of the {kinds[rowid]} of {outcome} row {rowid}")
            elif outcome == "replaced" and rowid not in tokens:
                replaced_rowids.add(rowid)
        for conflict in device.list_conflicts():
            if any(row.is_deleted_by_them and row.is_inserted_by_them for row in conflict.rows):
                capture_error(device.resolve_conflict, conflict, "mine")
        device.sync()
        violations += [
            f"`mine` has not applied the {kinds[rowid]} of row {rowid}"
            for rowid in replaced_rowids
            if not is_committed(rowid)
        ]
    if violations:
        print(f"seed {seed}: {violations} after {history.log}")
    return outcomes, violations


first_seed, seed_count = map(int, sys.argv[1:] or (0, 80))
seeds = range(first_seed, first_seed + seed_count)
cluster = Cluster("--shards", 1)
totals: Counter[str] = Counter()
with ThreadPoolExecutor(4) as executor:
    for seed, (outcomes, violations) in zip(seeds, executor.map(run_history, seeds), strict=True):
        check_result(f"seed {seed}", not violations, violations)
        totals += outcomes
has_coverage = totals["replaced"] >= seed_count // 4 and totals["kept"] >= 3 * seed_count
check_result("the histories have replaced and kept rows", has_coverage, dict(totals))
exit_with_status()
