"""Input: generated statements on one connection with a volume and an ordinary, temporary or
in-memory database. Each has indexes on math functions, or none.
Expected: (P3.1, K120) each lookup finds all rows, and all indexes stay consistent. Only a statement
that uses math indexes of both databases fails.
"""

import itertools
import random
import sqlite3

from support import Cluster, build_series, check_result, connect_extension, exit_with_status

ROW_COUNT = 200
STEP_COUNT = 40
INDEX_DEFINITIONS = {
    "by_cosh": "site(cosh(x))",
    "by_tangent": "site(tangent)",
    "by_exactness": "site(x) WHERE asinh(sinh(x)) - x = 0",
}
# Each query returns the number of rows of {left}.site that it does not find in {right}.site.
MISSING_ROW_QUERIES = [
    """SELECT count(*) FROM {left}.site a NOT INDEXED WHERE id <= 200
        AND NOT EXISTS (SELECT 1 FROM {right}.site b {by_cosh} WHERE cosh(b.x) = cosh(a.x))""",
    """SELECT count(*) FROM {left}.site a NOT INDEXED WHERE id <= 200
        AND NOT EXISTS (SELECT 1 FROM {right}.site b {by_tangent} WHERE b.tangent = tanh(a.x))""",
    """SELECT (SELECT count(x) FROM {left}.site NOT INDEXED
            WHERE id <= 200 AND asinh(sinh(x)) - x = 0)
        - (SELECT count(x) FROM {right}.site {by_exactness}
            WHERE +id <= 200 AND asinh(sinh(x)) - x = 0)""",
]
# It calls no function: SQLite takes both values from the indexes.
INDEX_JOIN_SQL = """SELECT count(*) FROM {left}.site a INDEXED BY by_cosh WHERE cosh(a.x) > 0 AND
    NOT EXISTS (SELECT 1 FROM {right}.site b INDEXED BY by_cosh WHERE cosh(b.x) = cosh(a.x))"""


def build_table_sql(schema: str, name: str, is_indexed: bool) -> str:
    sql = f"CREATE TABLE {schema}.{name}(id INTEGER PRIMARY KEY, x, tangent AS (tanh(x)));"
    for index, definition in INDEX_DEFINITIONS.items() if is_indexed else []:
        index_name = index if name == "site" else f"{name}_{index}"
        sql += f"CREATE INDEX {schema}.{index_name} ON {definition.replace('site', name)};"
    return sql


def build_site_sql(schema: str, is_indexed: bool) -> str:
    rows_sql = f"{build_series(ROW_COUNT)} INSERT INTO {schema}.site SELECT n, n / 97.0 FROM series"
    return build_table_sql(schema, "site", is_indexed) + rows_sql


def is_refused(connection: sqlite3.Connection, statements: list[str]) -> bool:
    """Runs `statements`, and rolls back. Returns whether one has failed because of math indexes."""
    try:
        for sql in statements:
            connection.execute(sql).fetchall()
    except sqlite3.OperationalError as error:
        connection.rollback()
        last_error = connection.execute("SELECT lazypage_last_error()").fetchone()[0]
        return "math function" in f"{error} {last_error}"
    return False


def run_steps(
    connection: sqlite3.Connection, indexed: dict[str, bool], is_traced: bool
) -> list[object]:
    """Returns the queries that miss rows. `indexed` has the volume first."""
    failures: list[object] = []
    cursors, written_schema = [], None
    for _ in range(STEP_COUNT):
        left, right = generator.choices(list(indexed), k=2)
        action = generator.choice(["query", "query", "cursor", "write", "begin", "end"])
        if action == "query":
            hints = {name: f"INDEXED BY {name}" * indexed[right] for name in INDEX_DEFINITIONS}
            sql = generator.choice(MISSING_ROW_QUERIES).format(left=left, right=right, **hints)
            if (rows := connection.execute(sql).fetchall()) != [(0,)]:
                failures.append((sql, rows))
        elif action == "cursor":
            cursors.append(connection.execute(f"SELECT x FROM {left}.site WHERE cosh(x) > 0"))
        elif action == "write" and written_schema in (None, left):
            offset = generator.random()
            connection.execute(f"""INSERT INTO {left}.site(x)
                SELECT x + {offset} FROM {right}.site NOT INDEXED WHERE id <= 20""")
            connection.execute(f"UPDATE {left}.site SET x = x + {offset} WHERE id > {ROW_COUNT}")
            written_schema = left if connection.in_transaction else None
        elif action == "begin" and not connection.in_transaction and is_traced:
            connection.execute("BEGIN")
        elif action == "end":
            connection.commit()
            cursors, written_schema = [], None
    connection.commit()
    return failures


def check_mixed_statements(name: str, connection: sqlite3.Connection, schemas: list[str]) -> None:
    for left, right in itertools.permutations(schemas):
        copy_sql = f"INSERT INTO {right}.copy SELECT * FROM {left}.site"
        table_statements = build_table_sql(right, "copy", True).split(";")
        statements = ["BEGIN", *table_statements, copy_sql, "COMMIT"]
        check_result(f"{name}: copy into a new table", is_refused(connection, statements), right)
        connection.executescript(";".join(table_statements))
        first_row_sql = f"INSERT INTO {right}.copy VALUES (-1, 1)"
        for statements in [
            [INDEX_JOIN_SQL.format(left=left, right=right)],
            [copy_sql],
            ["BEGIN", first_row_sql, copy_sql, "COMMIT"],
        ]:
            check_result(f"{name}: refused", is_refused(connection, statements), statements)
        connection.execute(f"INSERT INTO {right}.copy SELECT id, x FROM {left}.site NOT INDEXED")
        connection.execute(f"SELECT count(*), (SELECT count(*) FROM {left}.site) FROM {right}.site")


cluster, generator = Cluster("--shards", 1), random.Random(120)
for layout, is_volume_indexed, is_traced in itertools.product(
    ["main file", "attached file", "temp", "memory"], [True, False], [True, False]
):
    name = f"{layout}, {is_volume_indexed=}, {is_traced=}"
    volume = cluster.create_volume(build_site_sql("main", is_volume_indexed))
    path, directory = cluster.create_path(), cluster.create_path()
    sqlite3.connect(path).executescript(build_site_sql("main", True))
    connection = connect_extension(volume, directory)
    volume_schema, other_schema = "main", "other"
    if layout == "main file":
        volume_schema, other_schema = "volume", "main"
        connection = sqlite3.connect(f"file:{path}", uri=True, isolation_level=None)
        connection.execute(
            "ATTACH ? AS volume", (f"file:{volume}?vfs=lazypage&replica={directory}",)
        )
    elif layout == "attached file":
        connection.execute("ATTACH ? AS other", (f"file:{path}?vfs=unix",))
    elif layout == "temp":
        other_schema = "temp"
        connection.executescript(build_site_sql("temp", True))
    else:
        connection.executescript(f"ATTACH ':memory:' AS other; {build_site_sql('other', True)}")
    if not is_traced:
        connection.set_trace_callback(lambda sql: None)
    indexed = {volume_schema: is_volume_indexed, other_schema: True}
    check_result(name, not (failures := run_steps(connection, indexed, is_traced)), failures[:1])
    if is_volume_indexed:
        check_mixed_statements(name, connection, list(indexed))
    # Plain SQLite also fails to vacuum a table that a temporary one hides.
    if layout != "temp":
        connection.execute(f"VACUUM {volume_schema}")
    results = [
        connection.execute(f"PRAGMA {other_schema}.integrity_check(1)").fetchone()[0],
        sqlite3.connect(path).execute("PRAGMA integrity_check(1)").fetchone()[0],
        cluster.read_committed_rows(volume, "PRAGMA integrity_check(1)")[0][0],
    ]
    check_result(f"{name}: consistent indexes", results == ["ok"] * 3, results)
exit_with_status()
