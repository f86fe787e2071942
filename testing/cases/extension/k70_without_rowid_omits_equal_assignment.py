"""Input: an offline COMMIT of the extension sets two jobs of a WITHOUT ROWID table to 'open', which
is the current status of job 1. Another device cancels job 1. The application keeps `mine`.
Expected: (C33, K70) both assigned values commit.
Fault: the resolution omits the assignment of the current value.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

cluster = Cluster()
for name, table_option in (("control: rowid table", ""), ("WITHOUT ROWID", "WITHOUT ROWID")):
    volume = cluster.create_volume(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, status) {table_option};
        INSERT INTO job VALUES (1, 'open'), (2, 'held')"""
    )
    connection = open_offline_extension(cluster, volume)
    connection.execute("UPDATE job SET status = 'open'")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 1")
    for conflict in recover_commits(connection):
        call_function(connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job ORDER BY id")
    check_result(name, rows == [("open",), ("open",)], rows)
exit_with_status()
