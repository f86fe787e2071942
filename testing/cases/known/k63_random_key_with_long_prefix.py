"""K63.
Input: a queued `script` INSERT ... SELECT gives each row a random key after a prefix of 70 bytes.
Another device changes the source. The first one updates a row by the key that it was shown.
Expected: the UPDATE changes no other row (W15).
Fault: only the first 64 bytes of a key are compared, so it counts as a literal of the script.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE template(id INTEGER PRIMARY KEY, name, is_active);
    INSERT INTO template VALUES (1, 'pump', 1), (2, 'valve', 0), (3, 'wheel', 1);
    CREATE TABLE task(id INTEGER PRIMARY KEY, key, name, is_done);"""
URL_PREFIX = "https://files.example.com/tenants/north-west/shared/attachments/tasks/"

cluster = Cluster("--shards", 1)


def check_update(name: str, key_sql: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    insert_sql = f"INSERT INTO task(key, name) SELECT {key_sql}, name FROM template WHERE is_active"
    device.execute(insert_sql, mode="script")
    (key,) = device.query("SELECT key FROM task WHERE name = 'pump'").rows
    cluster.open_replica(volume).execute("UPDATE template SET is_active = id > 1")
    capture_error(device.execute, "UPDATE task SET is_done = 1 WHERE key = ?", key, mode="script")
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM task WHERE is_done")
    check_result(name, not rows, f"changed {rows}, {len(refusals)} refusals")


check_update("control: hex(randomblob(16))", "hex(randomblob(16))")
check_update("a long prefix", f"'{URL_PREFIX}' || hex(randomblob(16))")
exit_with_status()
