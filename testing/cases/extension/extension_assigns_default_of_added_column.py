"""Input: ALTER TABLE has added `priority DEFAULT 3` and `comment` to existing rows. Offline, an
extension connection sets only `status`. Another device sets the two added columns of that row. The
first device resolves with "mine".
Expected: (C33, W9, W19, W20) no conflict row, and both edits are committed.
bb9feb3: the derived UPDATE also assigns the default of each added column. The conflict lists them
as `assigned`, with `mine` equal to `base`, and "mine" resets the other device's values.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

MIGRATION_SQL = "ALTER TABLE job ADD priority DEFAULT 3; ALTER TABLE job ADD comment TEXT;"
cluster = Cluster()
for name, rewrite_sql in (
    ("control: the row was written after the migration", "UPDATE job SET priority = priority"),
    ("the row is older than the migration", ""),
):
    volume = cluster.create_volume(JOBS_SQL + MIGRATION_SQL + rewrite_sql)
    connection = open_offline_extension(cluster, volume)
    connection.execute("UPDATE job SET status = 'done' WHERE id = 101")
    with cluster.open_replica(volume) as office:
        office.execute("UPDATE job SET priority = 9, comment = 'urgent' WHERE id = 101")
    conflicts = recover_commits(connection)
    columns = [row["columns"] for conflict in conflicts for row in conflict["rows"]]
    check_result(f"{name}: conflict columns", not columns, columns)
    for conflict in conflicts:
        call_function(connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    query = "SELECT status, priority, comment FROM job WHERE id = 101"
    rows = cluster.read_committed_rows(volume, query)
    check_result(f"{name}: committed row", rows == [("done", 9, "urgent")], rows)
exit_with_status()
