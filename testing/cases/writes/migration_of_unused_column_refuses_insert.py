"""Input: a device queues an INSERT. A migration then drops or renames a column that the INSERT does not
name and leaves NULL, or adds a column while the INSERT has no column list.
Expected: the write commits. docs/guide/change-the-schema.md refuses only a write that uses the dropped
column, and says that a write "commits as usual" after an added one.
Fault: the write is refused. After a drop or a rename, "mine" fails too, because the resolution rewrites
the INSERT with the old column: "table note has no column named legacy".
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT, legacy TEXT);"
INSERT = "INSERT INTO note(body) VALUES ('new seal')"
ADD_COLUMN = "ALTER TABLE note ADD COLUMN priority INT DEFAULT 3"

cluster = Cluster("--shards", 1)
for name, sql, migration in (
    ("control: ADD COLUMN", INSERT, ADD_COLUMN),
    ("DROP COLUMN", INSERT, "ALTER TABLE note DROP COLUMN legacy"),
    ("RENAME COLUMN", INSERT, "ALTER TABLE note RENAME COLUMN legacy TO unused"),
    ("ADD COLUMN, no column list", "INSERT INTO note VALUES (NULL, 'new seal', NULL)", ADD_COLUMN),
):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(sql)
    cluster.open_replica(volume).execute(migration)
    states = [write.state for write in device.sync().conflicts]
    errors = [
        capture_error(device.resolve_conflict, it, "mine")[1] for it in device.list_conflicts()
    ]
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    is_committed = not states and rows == [("new seal",)]
    check_result(name, is_committed, f"{states}, errors of mine {errors}, committed {rows}")
exit_with_status()
