"""Input: random transaction control and inserts, divided at random into calls of `Replica.execute`.
The application stops at the first error, as an ORM does.
Expected: the volume has the rows that plain SQLite has committed after the calls that succeeded.
A call whose transactions are all complete succeeds, unless a ROLLBACK ends a SAVEPOINT that follows
other statements. COMMIT and ROLLBACK cannot end `begin_write`.
"""

import random
import sqlite3

import lazypage
from support import MODES, Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE item(value)"
QUERY = "SELECT value FROM item ORDER BY value"
PROGRAM_COUNT = 40
BLOCKS = [
    ["{insert}"],
    ["BEGIN", "{insert}", "COMMIT"],
    ["/* tag */ begin immediate transaction", "{insert}", "SELECT 1", "{insert}", "rollback"],
    ["BEGIN DEFERRED", "{insert}", "SAVEPOINT a", "{insert}", "ROLLBACK TO a", "END"],
    ["SAVEPOINT a", "{insert}", "ROLLBACK TO a", "RELEASE a"],
    ['SAVEPOINT "A"', "{insert}", "SAVEPOINT a", "{insert}", "RELEASE a", "ROLLBACK"],
    ["SAVEPOINT b", "{insert}", "RELEASE SAVEPOINT [B]"],
]
cluster = Cluster()


def generate_calls(generator: random.Random) -> list[list[str]]:
    calls: list[list[str]] = [[]]
    split_probability = generator.choice([0, 0.2, 1])
    for block in generator.choices(BLOCKS, k=3):
        for template in block:
            if calls[-1] and generator.random() < split_probability:
                calls.append([])
            insert = f"INSERT INTO item VALUES ({generator.getrandbits(40)})"
            calls[-1].append(template.format(insert=insert))
    return calls


for mode in MODES:
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_replica(volume)
    model = sqlite3.connect(":memory:", isolation_level=None)
    model.execute(SETUP_SQL)
    faults, refusal_count = [], 0
    for seed in range(PROGRAM_COUNT):
        for statements in generate_calls(random.Random(f"{mode} {seed}")):
            _, error = capture_error(replica.execute, ";".join(statements) + ";", mode=mode)
            candidate = sqlite3.connect(":memory:", isolation_level=None)
            model.backup(candidate)
            for statement in statements:
                candidate.execute(statement)
            is_ambiguous = error and 'SAVEPOINT "A"' in statements[1:]
            if bool(error) != candidate.in_transaction and not is_ambiguous:
                faults.append((statements, error))
            if error or candidate.in_transaction:
                refusal_count += 1
                break
            model = candidate
    check_result(
        f"control: {mode} has both kinds of call", 0 < refusal_count < PROGRAM_COUNT, refusal_count
    )
    check_result(f"{mode} refuses exactly the incomplete calls", not faults, faults[:2])
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(
        f"{mode} commits SQLite's rows",
        rows == model.execute(QUERY).fetchall(),
        set(rows) ^ set(model.execute(QUERY)),
    )

for sql in ["COMMIT", "end;", "; ROLLBACK", "BEGIN;", "SAVEPOINT a;", "RELEASE a", "ROLLBACK TO a"]:
    for method in (replica.execute, replica.query):
        _, error = capture_error(method, sql)
        check_result(f"{method.__name__} refuses {sql}", error, error)

for sql in ["COMMIT", "ROLLBACK"]:
    transaction = replica.begin_write()
    transaction.execute(lazypage.Statement("DELETE FROM item"))
    _, error = capture_error(transaction.execute, lazypage.Statement(sql))
    check_result(f"begin_write refuses {sql}", error, error)
    transaction.rollback()
exit_with_status()
