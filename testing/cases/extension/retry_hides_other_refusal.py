"""The sync on opening finds an offline COMMIT's insert refused. The application calls `lazypage_retry` for an earlier,
unrelated write, and then deletes the inserted row by its rowid.

Expected: the DELETE is blocked, because no call has reported the insert's refusal (P7.4, W14; compare K55 and K296).
Fault: `lazypage_retry` marks every refusal as reported, and the DELETE removes another device's row.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function

cluster = Cluster()
for name, expression in [
    ("control: discard", "lazypage_discard(?)"),
    ("retry", "lazypage_retry(?, 1)"),
]:
    volume = cluster.create_volume(
        JOBS_SQL + "CREATE TABLE setting(value); INSERT INTO setting VALUES (1)"
    )
    directory, other_replica = cluster.create_path(), cluster.open_replica(volume)
    connection = connect_extension(volume, directory)
    connection.execute("PRAGMA integrity_check").fetchall()
    call_function(connection, "lazypage_queue('UPDATE setting SET value = 2')")
    other_replica.execute("UPDATE setting SET value = 3")
    (refused_write,) = call_function(connection, "lazypage_sync()")["conflicts"]
    connection.execute("PRAGMA integrity_check").fetchall()
    call_function(connection, "lazypage_set_offline(1)")
    rowid = connection.execute("INSERT INTO job(title) VALUES ('mine')").lastrowid
    connection.close()
    other_replica.execute("INSERT INTO job(title) VALUES ('theirs')")
    connection = connect_extension(volume, directory)
    call_function(connection, expression, refused_write["transaction_id"])
    error = capture_error(connection.execute, "DELETE FROM job WHERE id = ?", (rowid,))[1]
    rows = cluster.read_committed_rows(volume, "SELECT title FROM job")
    check_result(name, ("theirs",) in rows, f"error {error}, committed {rows}")
exit_with_status()
