"""Input: a device without the table's pages queues a `script` write that replaces a setting, and is refused for another
statement. It commits a newer value, and then retries the write or keeps mine. The write has OR REPLACE (control), or
the table's key has ON CONFLICT REPLACE.
Expected (resolve-conflicts.md): only a force replaces the newer value.
Fault: the older value is stored.
"""

import itertools

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE setting(name TEXT PRIMARY KEY ON CONFLICT REPLACE, value);
    CREATE TABLE gate(is_open, is_used);
    INSERT INTO setting VALUES ('limit', 'base');
    INSERT INTO gate VALUES (1, 0);"""
VERBS = {"control: OR REPLACE": "INSERT OR REPLACE", "the constraint's clause": "INSERT"}

cluster = Cluster("--shards", 1)
for (name, verb), action in itertools.product(VERBS.items(), ("retry", "mine")):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_replica(volume)
    device.query("SELECT * FROM gate")
    sql = (
        f"UPDATE gate SET is_used = 1 WHERE is_open; {verb} INTO setting VALUES ('limit', 'older')"
    )
    device.queue_script(sql, mode="script")
    cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 0")
    [write] = device.sync().conflicts
    device.execute("UPDATE setting SET value = 'newer'", mode="checked")
    cluster.client.execute_remote(volume, "UPDATE gate SET is_open = 1")
    device.sync()
    if action == "retry":
        _, error = capture_error(device.retry_write, write.transaction_id)
    else:
        _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "mine")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT value FROM setting")
    check_result(f"{name}, {action}", rows == [("newer",)], (rows, error))
exit_with_status()
