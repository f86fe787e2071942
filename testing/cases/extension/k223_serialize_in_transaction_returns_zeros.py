"""Input: an offline extension connection calls `serialize` in an open transaction, while a page of
a blob is not resident. The host has an older SQLite, such as 3.40.
Expected: (B3, K223) an error, or the snapshot's bytes.
Fault: it succeeds, with zeros for the missing page.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import call_function

SETUP_SQL = """
    CREATE TABLE photo(name TEXT, content BLOB);
    INSERT INTO photo VALUES ('roof', CAST(printf('%.6000c', 'x') AS BLOB));"""
cluster = Cluster()
volume = cluster.create_volume(SETUP_SQL)
for name, has_transaction in (("control: no transaction", False), ("open transaction", True)):
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("SELECT name FROM photo").fetchall()
    call_function(connection, "lazypage_set_offline(1)")
    if has_transaction:
        connection.execute("BEGIN")
    connection.execute("SELECT name FROM photo").fetchall()
    content, error = capture_error(connection.serialize)
    byte_count = 0 if error else content.count(b"x")
    check_result(name, error or byte_count >= 6000, error or f"{byte_count} of 6000 blob bytes")
exit_with_status()
