"""Input: a connection replaces `lower`, `like` or NOCASE by a Unicode version, and names no mode.
Its commit times out and stays queued. Another device commits, and the connection syncs.
Expected (handle-timeouts.md, local-sql.md): `checked` cannot run a function of the application, so
the write is refused, as it is with mode="strict".
Fault: it is sent as `checked`, and the server runs the built-in function. That corrupts an index,
stores a duplicate key, or commits on an outdated read. `retry_write` and `force_write` have the same fault.
"""

import dataclasses
from contextlib import closing
from typing import Any, Literal

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status

SCHEMA = "CREATE TABLE customer(id INTEGER PRIMARY KEY, name); CREATE TABLE note(text);"
INSERT_SQL = "INSERT INTO customer VALUES (5, 'Émile')"
DUPLICATE_SQL = "INSERT INTO customer VALUES (1, 'émile')"
UNRELATED_SQL = "INSERT INTO note VALUES ('unrelated')"
MATCH_COUNT_SQL = "SELECT count(*) FROM customer WHERE name LIKE 'émile'"


@dataclasses.dataclass
class Scenario:
    name: str
    index_sql: str
    statements: list[str]
    concurrent_sql: str
    invariant_sql: str
    expected_rows: list[tuple[Any, ...]]


SCENARIOS = [
    Scenario(
        "an index on lower()",
        "CREATE INDEX by_name ON customer(lower(name))",
        [INSERT_SQL],
        UNRELATED_SQL,
        "PRAGMA integrity_check",
        [("ok",)],
    ),
    Scenario(
        "a UNIQUE index with NOCASE",
        "CREATE UNIQUE INDEX by_name ON customer(name COLLATE NOCASE)",
        [INSERT_SQL],
        DUPLICATE_SQL,
        "SELECT count(*) FROM customer",
        [(1,)],
    ),
    Scenario(
        "a read with LIKE",
        "",
        ["SELECT count(*) FROM customer WHERE name LIKE 'ÉMILE'", INSERT_SQL],
        DUPLICATE_SQL,
        MATCH_COUNT_SQL,
        [(1,)],
    ),
]
cluster = Cluster()
relay = Relay(cluster)
config_path = relay.write_config()


def compare_texts(left: str, right: str) -> int:
    return (left.lower() > right.lower()) - (left.lower() < right.lower())


def replace_builtins(connection: lazypage.Connection) -> lazypage.Connection:
    connection.create_function("lower", 1, str.lower, deterministic=True)
    connection.create_function("like", 2, lambda left, right: compare_texts(left, right) == 0)
    connection.create_collation("NOCASE", compare_texts)
    return connection


def queue_timed_out_write(
    volume: str, directory: Any, mode: Literal["strict"] | None, statements: list[str]
) -> None:
    """Makes all pages resident, and runs `statements` in a transaction whose commit times out."""
    with cluster.client.open_replica(volume, directory) as replica:
        replica.sync()
        replica.download_volume()
    relay.is_dropping_all = True
    with lazypage.Client(config_path, timeout=1).open_replica(volume, directory) as replica:
        connection = replace_builtins(lazypage.Connection(replica, mode=mode))
        for sql in statements:
            connection.execute(sql)
        _, error = capture_error(connection.commit)
        assert error and error.is_queued, error


def check_scenario(
    label: str, scenario: Scenario, mode: Literal["strict"] | None, method_name: str
) -> None:
    volume, directory = cluster.create_volume(SCHEMA + scenario.index_sql), cluster.create_path()
    queue_timed_out_write(volume, directory, mode, scenario.statements)
    cluster.client.execute_remote(volume, scenario.concurrent_sql)
    with cluster.client.open_replica(volume, directory) as replica:
        refusals = replica.sync().conflicts
        if method_name:
            capture_error(getattr(replica, method_name), refusals[0].transaction_id)
            refusals = replica.sync().conflicts
    with closing(replace_builtins(lazypage.connect(volume, cluster.create_path()))) as reader:
        rows = reader.execute(scenario.invariant_sql).fetchall()
    actual = f"{rows}, {len(refusals)} refusals"
    check_result(f"{label}: {scenario.name}", rows == scenario.expected_rows, actual)


for scenario in SCENARIOS:
    check_scenario("control: mode strict", scenario, "strict", method_name="")
    check_scenario("no mode", scenario, None, method_name="")
    check_scenario("mode strict and retry_write", scenario, "strict", method_name="retry_write")
    check_scenario("mode strict and force_write", scenario, "strict", method_name="force_write")
exit_with_status()
