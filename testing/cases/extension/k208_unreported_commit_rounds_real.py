"""Input: offline and outside BEGIN, the extension inserts a REAL with RETURNING, and only one of
two rows is read. A trigger writes a virtual table. The application forces refused writes.
Expected: (C32, K208) an error, or the exact value commits.
Fault: the write is kept only as SQL text, whose REAL parameter is rounded to 15 digits.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension

SETUP_SQL = "CREATE TABLE reading(value); CREATE VIRTUAL TABLE search USING fts5(body);"
TRIGGER_SQL = """CREATE TRIGGER index_reading AFTER INSERT ON reading
    BEGIN INSERT INTO search VALUES ('reading'); END"""
INSERT_SQL = "INSERT INTO reading VALUES (?), (0) RETURNING rowid"
TIMESTAMP = 1799426186.123456
cluster = Cluster()
for name, trigger_sql in (("control: no trigger", ""), ("virtual table", TRIGGER_SQL)):
    volume = cluster.create_volume(SETUP_SQL + trigger_sql)
    connection = open_offline_extension(cluster, volume)
    cursor, error = capture_error(connection.execute, INSERT_SQL, (TIMESTAMP,))
    if error:
        check_result(name, trigger_sql, repr(error))
        continue
    cursor.fetchone()
    cursor.close()
    call_function(connection, "lazypage_set_offline(0)")
    for write in call_function(connection, "lazypage_sync()")["conflicts"]:
        call_function(connection, "lazypage_retry(?, 1)", write["transaction_id"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT value FROM reading")
    check_result(name, rows == [(TIMESTAMP,), (0,)], rows)
exit_with_status()
