"""Input: new replicas run generated transactions on 200 scattered rows, through the DB-API and the extension.
Each combines a way to name the rows, a statement, earlier statements and functions of the application.
Expected: each takes at most 14 round trips, and has the results of plain SQLite.
Fault: the server cannot run the statement, so each page costs a round trip.
"""

import itertools
import json
import random
import sqlite3
from collections.abc import Callable
from typing import Any

import sqlalchemy

import lazypage
from support import (
    Cluster,
    build_series,
    check_result,
    connect_extension,
    exit_with_status,
    upload_outbox,
)
from support.connectors import call_function

ROW_COUNT, MAX_ROUND_TRIP_COUNT = 200, 14
SETUP_SQL = f"""
    CREATE TABLE site(id INTEGER PRIMARY KEY, name TEXT, latitude REAL, note TEXT);
    CREATE TABLE job(id INTEGER PRIMARY KEY, site_id INT, owner INT, counter INT, note TEXT);
    CREATE INDEX job_by_owner ON job(owner);
    CREATE TABLE chosen(id INTEGER PRIMARY KEY);
    CREATE TABLE log(body);
    {build_series(30_000)} INSERT INTO site SELECT n, 'site ' || n, n % 80, printf('%.300c', 'x') FROM series;
    INSERT INTO job SELECT id, 1 + id * 7919 % 30000, id * id % 149, 0, note FROM site;
    UPDATE job SET owner = 1000 WHERE id * 7717 % 30000 < {ROW_COUNT}"""
JOB_IDS = [job_id for job_id in range(1, 30_001) if job_id * 7717 % 30_000 < ROW_COUNT]
JOIN = "FROM job JOIN site ON site.id = site_id WHERE {filter}"
STATEMENTS = (
    f"SELECT job.id, name {JOIN} ORDER BY job.id",
    f"SELECT job.id, name {JOIN} ORDER BY name COLLATE localized",
    f"SELECT job.id, name {JOIN} AND distance(counter) > 0 ORDER BY job.id",
    f"SELECT job.id, name {JOIN} AND distance(latitude) < 30 LIMIT 5000",
    f"SELECT count(*) FROM (SELECT 1 {JOIN} AND distance(latitude) = 1 LIMIT 3)",
    f"SELECT job.id, name {JOIN} AND job.note < 'X' COLLATE localized ORDER BY job.id",
    f"SELECT median(latitude) FILTER (WHERE latitude > 1) {JOIN}",
    "WITH scored AS MATERIALIZED (SELECT site_id, distance(counter) AS score FROM job WHERE {filter})"
    " SELECT name FROM scored JOIN site ON site.id = site_id WHERE score > 0 ORDER BY name",
    "UPDATE job SET counter = distance(counter) WHERE {filter} AND distance(counter) > 0",
)
Step = Callable[[Any], object]


class Median:
    def __init__(self) -> None:
        self.values: list[float] = []

    def step(self, value: float) -> None:
        self.values.append(value)

    def finalize(self) -> float:
        return sorted(self.values)[len(self.values) // 2]


def define_functions(connection: Any) -> None:
    connection.create_collation("localized", lambda left, right: (left < right) - (left > right))
    connection.create_function("distance", 1, lambda value: abs(value - 40), deterministic=True)
    connection.create_aggregate("median", 1, Median)


def create_step(sql: str, *parameters: object) -> Step:
    def run_statement(connection: Any) -> object:
        text = sql.replace("shared.", "") if connection is reference else sql
        return connection.execute(text, parameters).fetchall()

    return run_statement


def list_filters() -> dict[str, tuple[list[Step], str, tuple[object, ...]]]:
    """Returns the ways to name the rows: the earlier steps, a condition and its parameters."""
    in_table = "job.id IN (SELECT id FROM chosen)"
    insertions = [create_step("INSERT INTO chosen VALUES (?)", job_id) for job_id in JOB_IDS]
    padded_ids = json.dumps(JOB_IDS, indent=100)
    from_json = create_step(
        "INSERT INTO chosen SELECT value FROM json_each(?)", json.dumps(JOB_IDS, indent=8)
    )
    return {
        "index": ([], "owner = ?", (1000,)),
        "long parameter": ([], "job.id IN (SELECT value FROM json_each(?))", (padded_ids,)),
        "long SQL": ([], f"job.id IN ({padded_ids[1:-1]})", ()),
        "one earlier write": ([from_json], in_table, ()),
        "many earlier writes": (insertions, in_table, ()),
    }


def open_dbapi() -> tuple[Any, Callable[[], int]]:
    connection = lazypage.connect(volume, cluster.create_path(), isolation_level=None)
    return connection, lambda: connection.replica.get_status().round_trips


def open_extension() -> tuple[Any, Callable[[], int]]:
    connection = connect_extension(volume, cluster.create_path())
    return connection, lambda: call_function(connection, "lazypage_status()")["round_trips"]


def open_attached_volume() -> tuple[Any, Callable[[], int]]:
    directory = cluster.create_path()
    observer, connection = (
        connect_extension(volume, directory),
        sqlite3.connect("file::memory:", uri=True),
    )
    connection.execute("ATTACH ? AS shared", (f"file:{volume}?vfs=lazypage&replica={directory}",))
    return connection, lambda: call_function(observer, "lazypage_status()")["round_trips"]


def run_transaction(connection: Any, steps: list[Step]) -> list[object]:
    connection.execute("BEGIN")
    results = [step(connection) for step in steps]
    results.append(connection.execute("SELECT count(*) FROM chosen").fetchall())
    connection.execute("ROLLBACK")
    return results


def check_steps(
    name: str, open_interface: Callable[[], tuple[Any, Callable[[], int]]], steps: list[Step]
) -> None:
    connection, count_round_trips = open_interface()
    define_functions(connection)
    initial_count = count_round_trips()
    results = run_transaction(connection, steps)
    round_trip_count = count_round_trips() - initial_count
    is_equal = results == run_transaction(reference, steps)
    is_correct = is_equal and round_trip_count <= MAX_ROUND_TRIP_COUNT
    check_result(
        f"{open_interface.__name__}: {name}", is_correct, f"{round_trip_count=}, {is_equal=}"
    )
    connection.close()


cluster = Cluster("--shards", 1)
volume = cluster.create_volume(SETUP_SQL)
reference = sqlite3.connect(":memory:", isolation_level=None)
reference.executescript(SETUP_SQL)
define_functions(reference)

generator = random.Random(1)
for (name, (earlier, condition, parameters)), template in itertools.product(
    list_filters().items(), STATEMENTS
):
    sql = template.format(filter=condition)
    open_interface = generator.choice((open_dbapi, open_extension, open_attached_volume))
    if open_interface is open_attached_volume:
        sql = sql.replace("JOIN site", "JOIN shared.site")
    logging = [
        create_step("INSERT INTO log VALUES (?)", index)
        for index in range(generator.choice((0, 0, 50)))
    ]
    check_steps(
        f"{name}: {template}", open_interface, [*earlier, *logging, create_step(sql, *parameters)]
    )


def list_extension_filters() -> dict[str, tuple[list[Step], str]]:
    """Returns the earlier steps and the table of each further way to name the rows in the extension."""
    create_picked = create_step("CREATE TEMP TABLE picked(id INTEGER PRIMARY KEY)")
    insertions = [create_step("INSERT INTO picked VALUES (?)", job_id) for job_id in JOB_IDS]
    from_json = "SELECT value FROM json_each(?)"
    padded_ids = json.dumps(JOB_IDS, indent=100)
    next_transaction = [create_step("COMMIT"), create_step("BEGIN")]
    return {
        "a write with a long parameter": (
            [create_step(f"INSERT INTO chosen {from_json}", padded_ids)],
            "chosen",
        ),
        "a table of the transaction": (
            [create_step("CREATE TABLE IF NOT EXISTS picked(id INTEGER PRIMARY KEY)"), *insertions],
            "picked",
        ),
        "a temporary table": ([create_picked, *insertions], "temp.picked"),
        "a temporary table behind a write": (
            [create_step("INSERT INTO log VALUES (1)"), create_picked, *insertions],
            "picked",
        ),
        "a temporary table of an earlier transaction": (
            [
                create_picked,
                create_step("INSERT INTO picked VALUES (?)", JOB_IDS[0]),
                create_step("DELETE FROM picked"),
                *insertions,
                *next_transaction,
            ],
            "picked",
        ),
        "a temporary view of a temporary table": (
            [
                create_step(f"CREATE TABLE temp.[picked ids] AS {from_json}", padded_ids),
                create_step('CREATE TEMPORARY VIEW picked AS SELECT * FROM temp."picked ids"'),
                create_step("CREATE TEMP TABLE job_by_owner AS SELECT 'is never sent'"),
            ],
            "picked",
        ),
        "a temporary table of a query": (
            [
                create_step(
                    "CREATE TEMP TABLE picked AS SELECT id + counter FROM job WHERE owner = 1000"
                )
            ],
            "picked",
        ),
    }


for name, (earlier, table) in list_extension_filters().items():
    # The alias has the name of the temporary schema.
    sql = "SELECT temp.id, name FROM job AS temp JOIN site ON site.id = temp.site_id"
    check_steps(name, open_extension, [*earlier, create_step(f"{sql} WHERE temp.id IN {table}")])
    reference.execute("DROP TABLE IF EXISTS temp.picked")

UPDATE = "UPDATE job SET counter = counter + 1 WHERE id = ?"
total = create_step("SELECT sum(counter) FROM job WHERE owner = 1000")
rows = [(job_id,) for job_id in JOB_IDS]
for name, step in {
    "executemany": lambda connection: connection.executemany(UPDATE, rows).rowcount,
    "executemany of a set": lambda connection: connection.executemany(UPDATE, set(rows)).rowcount,
    "executemany of 12,000": lambda connection: (
        connection.executemany(UPDATE, sorted(rows * 60)).rowcount
    ),
}.items():
    check_steps(name, open_dbapi, [step, total])


def check_replica(
    name: str, prepare_replica: Step, run_call: Step, max_count: int = MAX_ROUND_TRIP_COUNT
) -> None:
    with cluster.open_replica(cluster.create_volume(SETUP_SQL)) as replica:
        prepare_replica(replica)
        initial_count = replica.get_status().round_trips
        run_call(replica)
        round_trip_count = replica.get_status().round_trips - initial_count
        assert upload_outbox(replica) == []
        rows = replica.query("SELECT sum(counter > 0) FROM job WHERE owner = 1000").rows
        check_result(
            name,
            round_trip_count <= max_count and rows == [(ROW_COUNT,)],
            f"{round_trip_count=}, {rows=}",
        )


def queue_writes(replica: lazypage.Replica, sql: str) -> None:
    replica.query("SELECT * FROM chosen")
    replica.set_offline(True)
    for row in rows:
        replica.execute(sql, row)
    replica.set_offline(False)


def update_with_sqlalchemy(replica: lazypage.Replica) -> None:
    engine = sqlalchemy.create_engine(
        "sqlite://", module=lazypage, creator=lambda: lazypage.Connection(replica, mode="checked")
    )
    with engine.begin() as connection:
        connection.exec_driver_sql(UPDATE, rows)


check_replica("executemany of SQLAlchemy", id, update_with_sqlalchemy)
padded_update = f"{UPDATE} /* {'x' * 100} */"
batch = "; ".join(["BEGIN", *(UPDATE.replace("?", str(job_id)) for job_id in JOB_IDS), "COMMIT"])
check_replica(
    "executescript", id, lambda replica: lazypage.Connection(replica).executescript(batch)
)
check_replica(
    "a script of 500 KiB",
    id,
    lambda replica: replica.execute([lazypage.Statement(padded_update, row) for row in rows * 16]),
)
check_replica(
    "a write behind a long outbox",
    lambda replica: queue_writes(replica, "INSERT INTO chosen VALUES (?)"),
    lambda replica: (
        replica.query(f"SELECT name {JOIN.format(filter='job.id IN chosen')}"),
        replica.execute("UPDATE job SET counter = 1 WHERE id IN chosen", mode="checked"),
    ),
)
check_replica(
    "the replay of writes that were queued without their pages",
    lambda replica: queue_writes(replica, UPDATE),
    lambda replica: replica.query("SELECT sum(counter) FROM job WHERE owner = 1000"),
)
exit_with_status()
