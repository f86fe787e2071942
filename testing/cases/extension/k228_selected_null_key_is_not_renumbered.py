"""Input: an offline COMMIT of the extension runs INSERT ... SELECT, which reads a NULL key from a
column. Another device takes the same rowid. The application keeps `mine`.
Expected: (C34, K228) SQLite chose the key, so the row is renumbered and commits.
Fault: the key counts as supplied by the application, so `mine` is refused.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

DRAFT_SQL = "CREATE TABLE draft(id, title); INSERT INTO draft VALUES (NULL, 'mine')"
cluster = Cluster()
for name, columns in (("control: omitted key", "title"), ("NULL from a column", "id, title")):
    volume = cluster.create_volume(JOBS_SQL + DRAFT_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute(f"INSERT INTO job({columns}) SELECT {columns} FROM draft")
    cluster.open_replica(volume).execute("INSERT INTO job(id, title) VALUES (103, 'theirs')")
    errors = [
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", entry["token"])[1]
        for entry in recover_commits(connection)
    ]
    refusals = call_function(connection, "lazypage_sync()")["conflicts"]
    errors += [write["error"] for write in refusals]
    rows = cluster.read_committed_rows(volume, "SELECT title FROM job WHERE id > 102 ORDER BY id")
    check_result(name, rows == [("theirs",), ("mine",)], f"committed {rows}, errors {errors}")
exit_with_status()
