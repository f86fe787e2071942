"""A temporary trigger of an offline COMMIT of the extension reads a rate, which another device changes.
The application restarts, and recovers before it creates the trigger again.

Expected: the conflict lists the read (P8.1; docs/reference/sqlite-extension.md, "One in a trigger").
Fault: the conflict has no rows, so the manual's recovery commits an invoice with the old rate.
"""

from support import Cluster, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function, recover_commits

SETUP_SQL = (
    "CREATE TABLE rate(amount INT); INSERT INTO rate VALUES (10); CREATE TABLE invoice(amount INT);"
)
TRIGGER_SQL = "CREATE {} TRIGGER bill AFTER UPDATE ON job BEGIN INSERT INTO invoice SELECT amount FROM rate; END"

cluster = Cluster()
for name, keyword in [("control: stored trigger", ""), ("temporary trigger", "TEMP")]:
    volume, directory = cluster.create_volume(JOBS_SQL + SETUP_SQL), cluster.create_path()
    connection = connect_extension(volume, directory)
    connection.execute(TRIGGER_SQL.format(keyword))
    connection.execute("PRAGMA integrity_check").fetchall()
    call_function(connection, "lazypage_set_offline(1)")
    connection.execute("UPDATE job SET status = 'done' WHERE id = 101")
    connection.close()
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE rate SET amount = 99")
    conflicts = recover_commits(connect_extension(volume, directory))
    rows = cluster.read_committed_rows(volume, "SELECT amount FROM invoice")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
