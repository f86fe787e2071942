"""Input: an offline COMMIT of the extension assigns the current status in a WITHOUT ROWID table,
through a function of the application. Another device cancels the job. The application keeps `mine`.
Expected: (C33, K70) the assigned value commits.
Fault: the row is listed as read, and the resolution omits the assignment.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status) WITHOUT ROWID;
    INSERT INTO job VALUES (1, 'open')"""
cluster = Cluster()
for name, function in (("control: built-in function", "lower"), ("own function", "own_lower")):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.create_function("own_lower", 1, str.lower)
    connection.execute(f"UPDATE job SET status = {function}('OPEN')")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled'")
    (conflict,) = recover_commits(connection)
    call_function(connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    check_result(name, rows == [("open",)], rows)
exit_with_status()
