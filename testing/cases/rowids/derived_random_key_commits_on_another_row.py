"""Input: an offline `script` write makes a task with a random key from each active template. The
key's column has no UNIQUE constraint. The device updates the task 'pump' by the key that it read.
Another device activates 'valve' instead of 'pump'.
Expected: the UPDATE does not change the task 'valve' (W14, K63).
Fault: it does, without a refusal. `RandomFragments::is_random` searches only 64 bytes of a value,
and only for the little-endian bytes and decimal digits of a random number.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE template(id INTEGER PRIMARY KEY, name, is_active);
    INSERT INTO template VALUES (1, 'pump', 1), (2, 'valve', 0), (3, 'wheel', 1);
    CREATE TABLE task(id INTEGER PRIMARY KEY, key, name, is_done);"""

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
check_update("printf", "printf('%016x', random())")
check_update("hex(random())", "hex(random())")
exit_with_status()
