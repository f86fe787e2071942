"""W15, K322: a shown random key of 16 bytes commits on another row, which the next write changes.

Input: a queued `script` write stores random keys, but does not draw each just before its row's change.
Another device changes which rows it selects. The first one updates the pump by its shown key.
Expected: the UPDATE is refused. After an unrelated change, it commits.
Fault: it changes the valve.
"""

from support import Cluster, exit_with_status
from support.random_keys import INSERT_SQL, check_update_by_key

KEY_SQL = "hex(randomblob(16))"
CASES: list[tuple[str, str, str]] = [
    (
        "a materialized subquery",
        "template",
        (
            f"WITH keys AS MATERIALIZED (SELECT id, {KEY_SQL} AS key FROM template WHERE is_active) "
            "UPDATE template SET key = (SELECT key FROM keys WHERE keys.id = template.id)"
        ),
    ),
    (
        "a copy from an earlier statement",
        "template",
        (
            f"INSERT INTO task(key) VALUES ({KEY_SQL}); "
            "UPDATE template SET key = (SELECT key FROM task) "
            "WHERE id = (SELECT min(id) FROM template WHERE is_active)"
        ),
    ),
    (
        "CREATE TABLE AS",
        "copy",
        (
            f"CREATE TABLE copy AS SELECT {KEY_SQL} AS key, name, 0 AS is_done "
            "FROM template WHERE is_active"
        ),
    ),
    (
        "a draw that an earlier row of VALUES omits",
        "task",
        (
            "INSERT INTO task(key, name) VALUES "
            f"(coalesce((SELECT id FROM template WHERE id = 2 AND is_active), {KEY_SQL}), 'pump'), "
            f"({KEY_SQL}, 'valve')"
        ),
    ),
    (
        "a row after the first 64",
        "task",
        (
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 71) "
            "INSERT INTO task(name) SELECT CASE i WHEN 70 THEN 'pump' WHEN 71 THEN 'valve' END FROM n; "
            f"WITH keys AS MATERIALIZED (SELECT id, {KEY_SQL} AS key FROM task WHERE NOT EXISTS "
            "(SELECT 1 FROM template WHERE name = task.name AND NOT is_active)) "
            "UPDATE task SET key = (SELECT key FROM keys WHERE keys.id = task.id), "
            "name = coalesce(name, (SELECT name FROM template WHERE id = 3))"
        ),
    ),
]
COMPUTED_KEY_SQL = "100000000000 + abs(random() % 899999999989)"

cluster = Cluster("--shards", 1)
for name, table, sql in CASES:
    check_update_by_key(cluster, name, table, sql)
    computed_sql = sql.replace(KEY_SQL, COMPUTED_KEY_SQL)
    check_update_by_key(cluster, f"{name}, computed", table, computed_sql, is_key_in_list=True)
computed_sql = INSERT_SQL.format(COMPUTED_KEY_SQL)
check_update_by_key(cluster, "a key in a JSON array", "task", computed_sql, is_key_in_list=True)
exit_with_status()
