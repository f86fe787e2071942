"""K335: a `script` INSERT of two rows is queued. A trigger inserts a third, until
another device drops it.

Expected (W17): each row commits with the rowid that the device has shown.
"""

from support import Cluster, check_result, exit_with_status

READ_SQL = "SELECT id FROM task WHERE name = 'repair'"
cluster = Cluster()
volume = cluster.create_volume(
    """CREATE TABLE task(id INTEGER PRIMARY KEY, name);
    CREATE TRIGGER add_call AFTER INSERT ON task WHEN new.name = 'inspect'
    BEGIN INSERT INTO task(name) VALUES ('call'); END"""
)
with cluster.open_replica(volume) as replica:
    replica.query(READ_SQL)
    replica.set_offline(True)
    replica.execute("INSERT INTO task(name) VALUES ('inspect'), ('repair')", mode="script")
    shown_rows = replica.query(READ_SQL).rows
    cluster.open_replica(volume).execute("DROP TRIGGER add_call")
    replica.set_offline(False)
    replica.sync()
rows = cluster.read_committed_rows(volume, READ_SQL)
assert len(rows) == len(shown_rows) == 1
check_result("the shown rowid commits", rows[0][0] == shown_rows[0][0], (rows, shown_rows))
exit_with_status()
