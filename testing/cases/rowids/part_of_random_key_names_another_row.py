"""K63.
Input: a queued `script` write computes a short random key. Another device changes which row it selects.
The first one updates the row by a part or a function of the shown key, before or after its sync.
Expected: the UPDATE changes no other row (W15). After an unrelated change, it commits.
Fault: it changes the valve.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox
from support.random_keys import INSERT_SQL, SETUP_SQL

WRITE_SQL = INSERT_SQL.format("'T-' || (100000 + abs(random()) % 900000)") + " LIMIT 1"

cluster = Cluster("--shards", 1)
for part_sql in ("substr(key, 3)", "substr(key, -3)", "substr(key, 3) % 977"):
    for is_synced in (False, True):
        for concurrent_sql, expected_rows in (
            ("UPDATE template SET name = 'tyre' WHERE id = 3", [("pump",)]),
            ("UPDATE template SET is_active = id > 1", []),
        ):
            volume = cluster.create_volume(SETUP_SQL)
            device = cluster.open_resident_replica(volume)
            device.set_offline(True)
            device.execute(WRITE_SQL, mode="script")
            (part,) = device.query(f"SELECT {part_sql} FROM task").rows
            cluster.open_replica(volume).execute(concurrent_sql)
            assert not (is_synced and upload_outbox(device))
            update_sql = f"UPDATE task SET is_done = 1 WHERE {part_sql} = ?"
            _, error = capture_error(device.execute, update_sql, part, mode="script")
            is_refused = bool(upload_outbox(device) or error)
            rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE is_done")
            is_correct = (rows, is_refused) == (expected_rows, not expected_rows)
            check_result(f"{part_sql}, {is_synced=}, {concurrent_sql}", is_correct, rows)
exit_with_status()
