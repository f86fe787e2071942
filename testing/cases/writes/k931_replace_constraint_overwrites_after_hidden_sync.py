"""Input: a device reads a setting, which another device then changes. The device commits 20 unrelated writes, so that it
syncs unrequested. It then replaces the setting, by OR REPLACE or by a constraint with ON CONFLICT REPLACE.
Expected (write-modes.md): a `checked` write that can delete rows gets `Conflict`, as it does without that sync.
Fault: the plain INSERT deletes the row with the unseen value.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE setting(name TEXT PRIMARY KEY ON CONFLICT REPLACE, value);
    CREATE TABLE counter(value);
    INSERT INTO setting VALUES ('limit', 1);
    INSERT INTO counter VALUES (0);"""
SCENARIOS = (
    ("control: no hidden sync", "INSERT", 0),
    ("control: OR REPLACE", "INSERT OR REPLACE", 20),
    ("the constraint's clause", "INSERT", 20),
)

cluster = Cluster("--shards", 1)
for name, verb, write_count in SCENARIOS:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    [(value,)] = device.query("SELECT value FROM setting").rows
    cluster.client.execute_remote(volume, "UPDATE setting SET value = 100")
    for _ in range(write_count):
        device.execute("UPDATE counter SET value = value + 1", mode="checked")
    sql = f"{verb} INTO setting VALUES ('limit', ?)"
    _, error = capture_error(device.execute, sql, (value + 1,), mode="checked")
    rows = cluster.read_committed_rows(volume, "SELECT value FROM setting")
    check_result(name, error and rows == [(100,)], (rows, error))
exit_with_status()
