"""Input: an offline COMMIT of the extension has an upsert whose WHERE is false, or a DELETE
without a match. Another device changes an unrelated row of that table.
Expected: (W9) the recovery lists no row.
Fault: it lists the unrelated row as a read.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

UPDATE_SQL = "UPDATE job SET title = 'valve' WHERE id = 101"
UPSERT_SQL = f"""INSERT INTO job(id, status) VALUES (101, 'open') ON CONFLICT (id)
    DO UPDATE SET status = excluded.status WHERE status <> excluded.status; {UPDATE_SQL}"""
DELETE_SQL = f"{UPDATE_SQL}; DELETE FROM job WHERE status = 'archived'"
TRIGGER_SQL = "CREATE TRIGGER log AFTER INSERT ON note BEGIN SELECT 1; END"

cluster = Cluster()
for name, schema_sql, own_sql in [
    ("control: upsert", "", UPSERT_SQL),
    ("upsert with a CHECK", "ALTER TABLE job ADD hours CHECK (hours >= 0)", UPSERT_SQL),
    ("control: DELETE", "", DELETE_SQL),
    ("DELETE with a child's INSERT trigger", TRIGGER_SQL, DELETE_SQL),
]:
    volume = cluster.create_volume(JOBS_SQL + schema_sql)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"BEGIN; {own_sql}; COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET title = 'wall' WHERE id = 102")
    keys = [row["key"] for conflict in recover_commits(connection) for row in conflict["rows"]]
    check_result(name, keys == [], keys)
exit_with_status()
