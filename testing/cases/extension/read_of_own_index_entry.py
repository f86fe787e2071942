"""Input: an offline COMMIT of the extension updates a row, and reads a value that depends on that update
and on another column, through an index or a generated column. Another device changes that column.
Expected: (P8.1) the recovery of docs/reference/sqlite-extension.md leaves a conflict.
Fault: the outdated value commits, because the entry of the base is unchanged.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """CREATE TABLE line(id INTEGER PRIMARY KEY, quantity, price); CREATE TABLE report(value);
    INSERT INTO line VALUES (1, 0, 5);"""
GENERATED_SQL = "ALTER TABLE line ADD total AS (quantity * price);"
UPDATE_SQL = "UPDATE line SET quantity = {} WHERE id = 1"

cluster = Cluster("--shards", 1)
for schema_sql, query in (
    ("CREATE INDEX by_total ON line(quantity * price)", "SELECT max(quantity * price) FROM line"),
    (
        "CREATE INDEX by_price ON line(price) WHERE quantity = 1",
        "SELECT max(price) FROM line WHERE quantity = 1",
    ),
    (f"{GENERATED_SQL} CREATE INDEX by_total ON line(total)", "SELECT sum(total) FROM line"),
    (GENERATED_SQL, f"SELECT total FROM line WHERE id = 1; {UPDATE_SQL.format(0)}"),
):
    conflicts, rows = run_offline_race(
        cluster,
        f"BEGIN; {UPDATE_SQL.format(1)}; {query}; INSERT INTO report VALUES (5); COMMIT",
        ["UPDATE line SET price = 7"],
        "SELECT * FROM report",
        SETUP_SQL + schema_sql,
    )
    check_result(query, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
