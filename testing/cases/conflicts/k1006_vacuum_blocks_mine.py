"""Input: a device's queued edit of `job.status` is refused. The device then commits a `strict` write that
assigns no value of `job`, syncs, and resolves the conflict with "mine".
Expected: "mine" stores the edit (C7), since no later write has assigned its column.
Fault: after a VACUUM, "mine" fails with `InvalidArgument` for good, although the error advises a sync. The
VACUUM counts as assigning every column of every table.
"""

import lazypage
from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);
    INSERT INTO job VALUES (1, 'scheduled');"""

cluster = Cluster("--shards", 1)
for name, later_sql in (
    ("control: an insert into another table", "INSERT INTO note VALUES (1, 'text')"),
    ("an index on another table", "CREATE INDEX note_by_body ON note(body)"),
    ("a new user_version", "PRAGMA user_version = 2"),
    ("a VACUUM", "VACUUM"),
):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script("UPDATE job SET status = 'done' WHERE id = 1")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'confirmed' WHERE id = 1")
    device.sync()
    device.execute(later_sql, mode="strict")
    device.sync()
    (conflict,) = device.list_conflicts()
    error_message = ""
    try:
        device.resolve_conflict(conflict, "mine")
    except lazypage.Error as error:
        error_message = f", {error.kind}: {error}"
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    check_result(name, rows == [("done",)], f"committed {rows}{error_message}")
exit_with_status()
