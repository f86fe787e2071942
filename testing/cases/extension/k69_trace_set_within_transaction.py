"""Input: within one read of an attached volume, the application sets a trace callback and then
`locking_mode`.
Expected: (C31, K69) its next read shows a later commit of the replica, or fails.
Fault: no callback of the extension remains, and the connection keeps the old snapshot.
"""

import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL

cluster = Cluster()
for name, has_callback in (("control: no callback", False), ("own callback", True)):
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    writer = connect_extension(volume, directory)
    reader = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
    reader.execute("ATTACH ? AS volume", (f"file:{volume}?vfs=lazypage&replica={directory}",))
    reader.executescript("BEGIN; SELECT * FROM job")
    if has_callback:
        reader.set_trace_callback(len)
    reader.execute("PRAGMA locking_mode = EXCLUSIVE").fetchall()
    reader.execute("COMMIT")
    writer.execute("UPDATE job SET status = 'done'")
    cursor, error = capture_error(reader.execute, "SELECT DISTINCT status FROM job")
    rows = cursor and cursor.fetchall()
    check_result(name, error or rows == [("done",)], error or rows)
exit_with_status()
