"""Input: the application has replaced the extension's trace callback. It sets `locking_mode` within
a read of an attached volume, or serializes in a transaction while a page is not resident.
Expected: (C31, B3, K69, K223) current rows and the snapshot's bytes, or errors.
Fault: the read returns the old snapshot, and the copy has zeros.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import read_after_locking_pragma

SETUP_SQL = "CREATE TABLE photo AS SELECT 1 AS id, printf('%.6000c', 'x') AS content"
cluster = Cluster()
for name, callback in (("control: no callback", None), ("own callback", len)):
    rows, error = read_after_locking_pragma(cluster, "EXCLUSIVE", callback)
    check_result(f"{name}, locking_mode", error or rows == [("done",)], rows or error)
    connection = connect_extension(cluster.create_volume(SETUP_SQL), cluster.create_path())
    if callback:
        connection.set_trace_callback(callback)
    connection.executescript("BEGIN; SELECT id FROM photo; SELECT lazypage_set_offline(1)")
    content, error = capture_error(connection.serialize)
    byte_count = 0 if error else content.count(b"x")
    check_result(f"{name}, serialize", error or byte_count >= 6000, error or byte_count)
    rows = connection.execute("SELECT * FROM pragma_page_count()").fetchall()
    check_result(f"{name}, pragma_page_count needs no page", rows[0][0] > 2, rows)
statements = []
read_after_locking_pragma(cluster, "NORMAL", statements.append)
check_result(
    "control: the callback stays", "SELECT DISTINCT status FROM job" in statements, statements
)
exit_with_status()
