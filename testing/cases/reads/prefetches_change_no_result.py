"""Input: replicas with few pages run generated transactions through the DB-API and the extension, over a
link with a round trip of 60 ms and over loopback. The server's run of their statements differs from their own:
they use functions and a collation of the application, replaced built-in functions, long parameters, savepoints
and temporary tables. Another device commits between the transactions. The arguments are seeds.
Expected: every result, and the committed content, equal those of plain SQLite.
Fault: a page or a row of the server's run reaches a result or a commit.
"""

import json
import random
import sqlite3
import sys
from typing import Any

import lazypage
from support import (
    Cluster,
    Relay,
    build_series,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)

ROW_COUNT, TRANSACTION_COUNT = 6000, 6
SETUP_SQL = f"""
    CREATE TABLE site(id INTEGER PRIMARY KEY, name TEXT UNIQUE, note TEXT);
    CREATE TABLE job(id INTEGER PRIMARY KEY, site_id INT, owner INT, counter INT, note TEXT);
    CREATE INDEX job_by_owner ON job(owner);
    CREATE TABLE chosen(id INTEGER PRIMARY KEY);
    CREATE TRIGGER mark_site AFTER DELETE ON job BEGIN UPDATE site SET note = 'x' WHERE id = old.site_id; END;
    {build_series(ROW_COUNT)} INSERT INTO site SELECT n, 'site ' || n, printf('%.300c', 's') FROM series;
    INSERT INTO job SELECT id, 1 + id * 7919 % {ROW_COUNT}, id * 31 % 499, id % 7, note FROM site"""
CONTENT_SQL = "SELECT * FROM job UNION ALL SELECT *, 0, 0 FROM site UNION ALL SELECT *, 0, 0, 0, 0 FROM chosen"
JOIN = "FROM job JOIN site ON site.id = site_id WHERE {filter}"
TEMPLATES = (
    f"SELECT job.id, name, counter, length(site.note) {JOIN} ORDER BY job.id",
    f"SELECT count(*), sum({{function}}(counter)) {JOIN}",
    f"SELECT job.id {JOIN} AND {{function}}(counter) > 3 ORDER BY job.id LIMIT 4",
    f"SELECT name {JOIN} AND name < 'site 4' COLLATE reversed ORDER BY name COLLATE reversed",
    "SELECT name FROM site WHERE id IN (SELECT {function}(site_id) FROM job WHERE {filter}) ORDER BY id",
    "UPDATE job SET counter = {function}(counter), owner = {function}(owner) % 499 WHERE {filter}",
    "UPDATE job SET note = printf('%.*c', {function}(counter) % 9 * 700, 'n') WHERE {filter}",
    "DELETE FROM job WHERE {filter} AND {function}(counter) % 2",
    "INSERT OR IGNORE INTO chosen SELECT {function}(site_id) FROM job WHERE {filter}",
    "UPDATE site SET name = 'site 1' WHERE id IN (SELECT site_id FROM job WHERE {filter})",
)
# Whether the parameters are a list for `executemany`, the SQL and its parameters.
Step = tuple[bool, str, Any]


def define_functions(connection: Any, replaces_builtin: bool) -> None:
    connection.create_collation("reversed", lambda left, right: (left < right) - (left > right))
    connection.create_function("scramble", 1, lambda value: value * 37 % ROW_COUNT + 1)
    if replaces_builtin:
        connection.create_function("abs", 1, lambda value: value * 3 % ROW_COUNT + 2)


def generate_step(generator: random.Random, id_table: str) -> Step:
    job_ids = generator.sample(range(1, ROW_COUNT), generator.choice((2, 12, 40)))
    rows = [(job_id,) for job_id in job_ids]
    match generator.randrange(10):
        case 0:
            return True, f"INSERT OR IGNORE INTO {id_table} VALUES (?)", rows
        case 1:
            return True, "UPDATE job SET counter = counter + 1 WHERE id = ?", rows[:12]
        case 2:
            return False, generator.choice(("SAVEPOINT step", "ROLLBACK TO step")), ()
        case 3:
            sql = f"INSERT OR REPLACE INTO {id_table} SELECT value FROM json_each(?)"
            return False, sql, (json.dumps(job_ids, indent=generator.choice((0, 400))),)
    condition, parameters = generator.choice(
        (
            ("owner = ?", (job_ids[0] % 499,)),
            ("job.id BETWEEN ?1 AND ?1 + 150", (job_ids[0],)),
            ("job.id IN (SELECT value FROM json_each(?))", (json.dumps(job_ids, indent=200),)),
            (f"job.id IN {id_table}", ()),
        )
    )
    function = generator.choice(("scramble", "abs", ""))
    sql = generator.choice(TEMPLATES).format(filter=condition, function=function)
    return False, sql, parameters


def run_step(connection: Any, step: Step) -> object:
    is_many, sql, parameters = step
    run_sql = connection.executemany if is_many else connection.execute
    rows, error = capture_error(lambda: run_sql(sql, parameters).fetchall())
    return rows if error is None else type(error).__name__


def check_program(seed: int) -> None:
    generator = random.Random(seed)
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    is_extension, config = seed % 2 == 0, relay.write_config()
    relay.one_way_delay = 0.03 * (seed % 4 // 2)
    cache_bytes, replaces_builtin = (
        generator.choice((256 << 10, 64 << 20)),
        generator.random() < 0.5,
    )
    reference = sqlite3.connect(":memory:", isolation_level=None)
    reference.executescript(SETUP_SQL)
    if is_extension:
        connection = connect_extension(volume, directory, f"&config={config}&{cache_bytes=}")
    else:
        options = {"config": config, "cache_bytes": cache_bytes, "isolation_level": None}
        connection = lazypage.connect(volume, directory, **options)
    for database in (connection, reference):
        define_functions(database, replaces_builtin)
        database.executescript("CREATE TEMP TABLE picked(id INTEGER PRIMARY KEY)" * is_extension)
    differences = []
    for _ in range(TRANSACTION_COUNT):
        id_table = generator.choice(("chosen", "picked")) if is_extension else "chosen"
        steps = [generate_step(generator, id_table) for _ in range(generator.randrange(1, 9))]
        if generator.random() < 0.7:
            end_sql = generator.choice(("COMMIT", "COMMIT", "ROLLBACK"))
            steps = [(False, "BEGIN", ()), *steps, (False, end_sql, ())]
        else:
            steps = [step for step in steps if "step" not in step[1]]
        for step in steps:
            actual, expected = run_step(connection, step), run_step(reference, step)
            if actual != expected:
                differences.append(f"{step[1]}: {actual!s:.100}, expected {expected!s:.100}")
        sql = f"UPDATE job SET counter = counter + 2 WHERE id % 97 = {generator.randrange(97)}"
        cluster.client.execute_remote(volume, sql)
        reference.execute(sql)
        _ = (
            connection.execute("SELECT lazypage_sync()").fetchall()
            if is_extension
            else connection.sync()
        )
    connection.close()
    is_equal = (
        cluster.read_exported_rows(volume, CONTENT_SQL) == reference.execute(CONTENT_SQL).fetchall()
    )
    check_result(f"seed {seed}", is_equal and not differences, f"{is_equal=}, {differences[:2]}")


cluster = Cluster("--shards", 1)
relay = Relay(cluster)
for argument in sys.argv[1:] or ["0", "1", "4", "7"]:
    check_program(int(argument))
exit_with_status()
