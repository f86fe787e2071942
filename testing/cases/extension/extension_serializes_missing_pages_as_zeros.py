"""Input: `sqlite3_serialize` (Python's `Connection.serialize`, better-sqlite3's `serialize`) copies
a volume whose pages are not all resident, while the replica is offline.
Expected: (B3, C32) an error, or the snapshot's bytes.
bb9feb3: it succeeds, with zeros for each missing page. SQLite ignores SQLITE_IOERR_READ there. Here
the missing page ends a blob, so the copy passes `integrity_check` and returns another blob.
"""

import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import call_function

SETUP_SQL = """
    CREATE TABLE photo(name TEXT, content BLOB);
    INSERT INTO photo VALUES ('roof', CAST(printf('%.6000c', 'x') AS BLOB));"""
cluster = Cluster()
volume = cluster.create_volume(SETUP_SQL)
for name, is_offline in (("control: online", False), ("offline", True)):
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("SELECT name FROM photo").fetchall()
    call_function(connection, "lazypage_set_offline(?)", is_offline)
    content, error = capture_error(connection.serialize)
    if error:
        check_result(name, is_offline, repr(error))
        continue
    copy = sqlite3.connect(":memory:")
    copy.deserialize(content)
    (integrity,) = copy.execute("PRAGMA integrity_check").fetchone()
    (blob,) = copy.execute("SELECT content FROM photo").fetchone()
    description = f"integrity {integrity}, {blob.count(0)} of {len(blob)} bytes are zero"
    check_result(name, blob == b"x" * 6000, description)
exit_with_status()
