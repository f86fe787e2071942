"""Input: an offline COMMIT updates a table that has a trigger. A migration adds a second one.
Expected: `mine` commits it and runs both triggers, as it does for a table's first (control).
Fault (K73): the COMMIT stays refused, and can only be discarded.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = "CREATE TABLE job(status); CREATE TABLE log(name); INSERT INTO job VALUES ('open');"
TRIGGER_SQL = "CREATE TRIGGER {0} AFTER UPDATE ON job BEGIN INSERT INTO log VALUES ('{0}'); END"

cluster = Cluster()
for name, old_sql, expected_rows in (
    ("control: no earlier trigger", "", [("later",)]),
    ("an earlier trigger", TRIGGER_SQL.format("earlier"), [("earlier",), ("later",)]),
):
    volume = cluster.create_volume(SETUP_SQL + old_sql)
    connection = open_offline_extension(cluster, volume)
    connection.execute("UPDATE job SET status = 'done'")
    cluster.client.execute_remote(volume, TRIGGER_SQL.format("later"))
    for conflict in recover_commits(connection):
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT name FROM log ORDER BY name")
    check_result(name, rows == expected_rows, rows)
exit_with_status()
