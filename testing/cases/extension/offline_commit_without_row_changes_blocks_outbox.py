"""Input: offline, through the extension, a transaction inserts a draft and deletes it again, or (control) keeps
it. A second transaction edits a job. Another device commits to another table. The device syncs, and resolves
each listed conflict with `mine`, five times.
Expected: the edit commits, and the outbox ends empty (C33).
bb9feb3: the first COMMIT changes pages but no row, so it is queued as raw pages. Each resolution succeeds and
resends those stale pages, and the edit stays blocked.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP = """CREATE TABLE job(id INTEGER PRIMARY KEY, status); CREATE TABLE other(value);
    INSERT INTO job VALUES (1, 'open')"""
cluster = Cluster()
for name, deletion in (
    ("control: draft kept", ""),
    ("draft deleted", "DELETE FROM job WHERE id = 9;"),
):
    volume, directory = cluster.create_volume(SETUP), cluster.create_path()
    cluster.run_sql(volume, directory, "PRAGMA integrity_check", check=True)
    connection = connect_extension(volume, directory, "&offline=1")
    capture_error(
        connection.executescript, f"BEGIN; INSERT INTO job VALUES (9, 'draft'); {deletion} COMMIT"
    )
    connection.execute("UPDATE job SET status = 'done' WHERE id = 1")
    connection.close()
    cluster.open_replica(volume).execute("INSERT INTO other VALUES (1)")
    device = cluster.client.open_replica(volume, directory)
    for _ in range(5):
        device.sync()
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
    states = [write.state for write in device.sync().conflicts]
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
    check_result(name, rows == [("done",)] and not states, f"rows {rows}, outbox {states}")
exit_with_status()
