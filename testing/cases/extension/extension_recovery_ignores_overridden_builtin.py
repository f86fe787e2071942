"""Input: the application replaces `upper` by a Unicode version, as SQLite's ICU extension does. A
stored generated column uses it. An offline COMMIT inserts a row, and another device commits first.
Expected: (C33, C35) the COMMIT fails, since it needs a function of the application. Or the recovery
commits the value that the device stored.
bb9feb3: the documented recovery computes the column again with the built-in function.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

SETUP_SQL = JOBS_SQL + "CREATE TABLE customer(name TEXT, search_key AS (upper(name)) STORED)"
cluster = Cluster()
for name, concurrent_sql in (
    ("control: no other commit", "SELECT 1"),
    ("after another commit", "UPDATE job SET status = 'done'"),
):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.create_function("upper", 1, str.upper, deterministic=True)
    _, error = capture_error(connection.execute, "INSERT INTO customer VALUES ('rené')")
    with cluster.open_replica(volume) as office:
        office.execute(concurrent_sql)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT search_key FROM customer")
    is_correct = rows == ([] if error or conflicts else [("RENÉ",)])
    check_result(name, is_correct, f"error {error!r}, {len(conflicts)} conflicts, {rows}")
exit_with_status()
