"""Input: an application's own database has `PRAGMA locking_mode = EXCLUSIVE`, or (control) NORMAL. It attaches
a volume, which inherits that mode. One COMMIT is refused because another device has committed first. The
application repeats it, as it must after SQLITE_BUSY_SNAPSHOT, and then inserts further rows.
Expected: each COMMIT that succeeds is on the servers (B1, C31). ATTACH or the writes may instead fail.
bb9feb3: after the refusal every COMMIT succeeds, and the connection reads its rows, but none is sent or queued.
SQLite never unlocks in this mode, so the VFS stays in the state in which it ignores the writes of a rollback.
"""

import sqlite3

from support import EXTENSION, Cluster, capture_error, check_result, exit_with_status

cluster = Cluster()
for name, locking_mode in (("control: NORMAL", "NORMAL"), ("EXCLUSIVE", "EXCLUSIVE")):
    volume, directory = cluster.create_volume("CREATE TABLE note(number)"), cluster.create_path()
    connection = sqlite3.connect(f"file:{cluster.create_path()}", uri=True, isolation_level=None)
    connection.enable_load_extension(True)
    connection.load_extension(str(EXTENSION))
    connection.execute(f"PRAGMA locking_mode = {locking_mode}")
    capture_error(
        connection.execute, f"ATTACH 'file:{volume}?vfs=lazypage&replica={directory}' AS jobs"
    )
    cluster.open_replica(volume).execute("INSERT INTO note VALUES (0)")
    acknowledged_rows = [
        (number,)
        for number in range(1, 6)
        if not capture_error(connection.execute, "INSERT INTO jobs.note VALUES (?)", (number,))[1]
    ]
    connection.close()
    cluster.client.open_replica(volume, directory).sync()
    rows = cluster.read_committed_rows(volume, "SELECT number FROM note")
    check_result(
        name,
        set(acknowledged_rows) <= set(rows),
        f"acknowledged {acknowledged_rows}, stored {rows}",
    )
exit_with_status()
