"""Input: the connection that has loaded the extension attaches a volume, like the sqlite3 shell
after `.load`. It has no trace callback of its own, and sets `locking_mode` within a read.
Expected: (C31, K69) its next read shows a later commit of the replica, or fails.
Fault: the extension sets no trace on that connection, which keeps the old snapshot.
"""

import sqlite3

from support import EXTENSION, Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL

cluster = Cluster()
loader = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
loader.enable_load_extension(True)
loader.load_extension(str(EXTENSION))
later_connection = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
for name, reader in (("control: later connection", later_connection), ("loader", loader)):
    uri = f"file:{cluster.create_volume(JOBS_SQL)}?vfs=lazypage&replica={cluster.create_path()}"
    reader.execute("ATTACH ? AS volume", (uri,))
    reader.executescript("BEGIN; SELECT * FROM job; PRAGMA locking_mode = EXCLUSIVE; COMMIT")
    sqlite3.connect(uri, uri=True, isolation_level=None).execute("UPDATE job SET status = 'done'")
    cursor, error = capture_error(reader.execute, "SELECT DISTINCT status FROM job")
    rows = cursor and cursor.fetchall()
    check_result(name, error or rows == [("done",)], error or rows)
exit_with_status()
