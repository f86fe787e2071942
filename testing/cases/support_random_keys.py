"""The steps of the cases in which a shown random key can commit on another row."""

from support import Cluster, capture_error, check_result, upload_outbox

SETUP_SQL = """CREATE TABLE template(id INTEGER PRIMARY KEY, name, is_active, key, is_done);
    INSERT INTO template(name, is_active) VALUES ('pump', 1), ('valve', 0), ('wheel', 1);
    CREATE TABLE task(id INTEGER PRIMARY KEY, key, name, is_done);"""
INSERT_SQL = "INSERT INTO task(key, name) SELECT {}, name FROM template WHERE is_active"
UPDATE_SQL = "UPDATE template SET key = {} WHERE is_active"


def check_update_by_key(cluster: Cluster, name: str, table: str, sql: str) -> None:
    """Queues `sql`, which gives the pump in `table` a key, and then an UPDATE by that key."""
    for prefix, concurrent_sql, expected in (
        ("control: ", "UPDATE template SET name = 'tyre' WHERE id = 3", ([("pump",)], False)),
        ("", "UPDATE template SET is_active = id > 1", ([], True)),
    ):
        volume = cluster.create_volume(SETUP_SQL)
        device = cluster.open_resident_replica(volume)
        device.set_offline(True)
        device.execute(sql, mode="script")
        (key,) = device.query(f"SELECT key FROM {table} WHERE name = 'pump'").rows
        cluster.open_replica(volume).execute(concurrent_sql)
        update_sql = f"UPDATE {table} SET is_done = 1 WHERE key = ?"
        _, error = capture_error(device.execute, update_sql, key, mode="script")
        is_refused = bool(upload_outbox(device) or error)
        rows = cluster.read_committed_rows(volume, f"SELECT name FROM {table} WHERE is_done")
        check_result(prefix + name, (rows, is_refused) == expected, f"{rows=}, {is_refused=}")
