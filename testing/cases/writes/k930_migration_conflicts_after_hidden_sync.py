"""Input: a device with a partial cache reads. Another device commits to an unrelated table. The device commits a schema
change as a script, and then a `checked` write that creates, fills and updates a new table. In the control, no other
device commits.
Expected (write-modes.md): no row of the write has changed, so it commits.
Fault: `Conflict`, "the write fails on the snapshot of the last read: table added already exists".
"""

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY, padding);
    CREATE TABLE other(value);
    CREATE TABLE step(id INTEGER PRIMARY KEY AUTOINCREMENT, body UNIQUE);
    CREATE VIRTUAL TABLE search USING fts5(body);
    {build_series(600)} INSERT INTO job SELECT n, zeroblob(300) FROM series;"""
MIGRATION_SQL = "CREATE TABLE added(a); INSERT INTO added VALUES (1); UPDATE added SET a = 2"

cluster = Cluster("--shards", 1)
for name, has_other_commit in (("control: no other commit", False), ("another commit", True)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_replica(volume)
    device.query("SELECT id FROM job WHERE id = 1")
    if has_other_commit:
        cluster.client.execute_remote(volume, "INSERT INTO other VALUES (1)")
    device.execute("ALTER TABLE step ADD level DEFAULT 1", mode="script")
    _, error = capture_error(device.execute, MIGRATION_SQL, mode="checked")
    check_result(name, not error, error)
exit_with_status()
