"""K358.
Input: a queued `script` write inserts the pump from a source without a table cursor, or into an FTS
table. Another device changes which rows it selects. The first updates the pump by its shown key.
Expected: (W15, W17, P7.4) the UPDATE is refused. After an unrelated change, it commits.
Fault: it changes the valve, and the sync reports nothing.
"""

import itertools

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.random_keys import SETUP_SQL

KEY_SQL = "hex(randomblob(16))"
ACTIVE_SQL = "IN (SELECT name FROM template WHERE is_active)"
SCHEMA_SQL = f"""{SETUP_SQL} CREATE VIRTUAL TABLE search USING fts5(key, name, is_done);
    CREATE VIRTUAL TABLE area USING rtree(id, low, high, +key, +name, +is_done);
    CREATE VIEW active AS SELECT * FROM template WHERE is_active;
    CREATE TRIGGER add_task INSTEAD OF UPDATE ON active
    BEGIN INSERT INTO task(key, name) VALUES ({KEY_SQL}, new.name); END;"""
INSERT_SQL = f"INSERT INTO task(key, name) SELECT {KEY_SQL},"
VALVE_SQL = f"SELECT {KEY_SQL}, 'valve' WHERE 'valve' {ACTIVE_SQL}"
VALUES_SQL = f"(VALUES ('pump'), ('valve')) WHERE column1 {ACTIVE_SQL}"
SELECT_SQL = f"SELECT {KEY_SQL}, name FROM template WHERE is_active"
CREATE_SQL = f"CREATE TABLE copy AS SELECT {KEY_SQL} AS key, name, is_done FROM active"
CASES: list[tuple[str, str, str]] = [
    ("UNION ALL", "task", f"{INSERT_SQL} 'pump' WHERE 'pump' {ACTIVE_SQL} UNION ALL {VALVE_SQL}"),
    ("FROM (VALUES)", "task", f"{INSERT_SQL} column1 FROM {VALUES_SQL}"),
    ("INSTEAD OF UPDATE", "task", "UPDATE active SET key = 1"),
    ("FTS5", "search", f"INSERT INTO search(key, name) {SELECT_SQL}"),
    (
        "R*Tree",
        "area",
        f"INSERT INTO area(low, high, key, name) SELECT 0, 1, * FROM ({SELECT_SQL})",
    ),
    ("CREATE TABLE AS", "copy", CREATE_SQL),
    ("CREATE TABLE AS, renamed", "item", f"{CREATE_SQL}; ALTER TABLE copy RENAME TO item"),
]
CHANGES: list[tuple[str, str, tuple[list[tuple[str]], bool]]] = [
    ("control: ", "INSERT INTO template(name) VALUES ('tyre')", ([("pump",)], False)),
    ("", "UPDATE template SET is_active = id > 1", ([], True)),
]

cluster = Cluster("--shards", 1)
for case, column, change in itertools.product(CASES, ("rowid", "key"), CHANGES):
    (name, table, sql), (prefix, concurrent_sql, expected) = case, change
    volume = cluster.create_volume(SCHEMA_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(sql if column == "key" else sql.replace(KEY_SQL, "0"), mode="script")
    (key,) = device.query(f"SELECT {column} FROM {table} WHERE name = 'pump'").rows
    device.execute(f"UPDATE {table} SET is_done = 1 WHERE {column} = ?", key, mode="script")
    cluster.open_replica(volume).execute(concurrent_sql)
    is_refused = bool(upload_outbox(device))
    rows = cluster.read_committed_rows(volume, f"SELECT name FROM {table} WHERE is_done")
    check_result(f"{prefix}{name}, by {column}", (rows, is_refused) == expected, (rows, is_refused))
exit_with_status()
