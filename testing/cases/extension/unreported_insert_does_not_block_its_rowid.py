"""Offline, an INSERT ... RETURNING id is left after its first row, as by `get()` of better-sqlite3. Its commit fails in
`sqlite3_reset`, because it follows a `lazypage_submit` or has a full-text trigger. Another device takes that rowid.
Online again, the application deletes its row by that id. With a full-text trigger, that COMMIT has no row changes.

Expected: the DELETE is blocked, since no call has reported the refusal (P7.4, W14, K307). Other writes commit.
Fault: it deletes the other device's row.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function

SEARCH_SQL = "CREATE VIRTUAL TABLE search USING fts5(title);"
INSERT_TRIGGER_SQL = """CREATE TRIGGER index_job AFTER INSERT ON job
    BEGIN INSERT INTO search(rowid, title) VALUES (new.id, new.title); END;"""
DELETE_TRIGGER_SQL = """CREATE TRIGGER index_deleted_job AFTER DELETE ON job
    BEGIN INSERT INTO search(title) VALUES (old.title); END;"""
DELETE_SQL = "DELETE FROM job WHERE id = ?"
SUBMIT_SQL = "SELECT lazypage_submit('DELETE FROM job WHERE id = ' || ?)"

cluster = Cluster("--shards", 1)
for name, trigger_sql, has_submit in [
    ("control: the insert is queued", "", False),
    ("after lazypage_submit", "", True),
    ("trigger of the INSERT", INSERT_TRIGGER_SQL, False),
    ("trigger of the DELETE", DELETE_TRIGGER_SQL, False),
    ("both triggers", INSERT_TRIGGER_SQL + DELETE_TRIGGER_SQL, False),
]:
    for sql in (DELETE_SQL, SUBMIT_SQL):
        volume = cluster.create_volume(JOBS_SQL + SEARCH_SQL + trigger_sql)
        connection = connect_extension(volume, directory := cluster.create_path())
        connection.execute("PRAGMA integrity_check").fetchall()
        call_function(connection, "lazypage_set_offline(1)")
        if has_submit:
            call_function(connection, "lazypage_submit('INSERT INTO note VALUES (1, 101, 0)')")
        cursor = connection.execute("INSERT INTO job(title) VALUES ('mine'), ('too') RETURNING id")
        (rowid,) = cursor.fetchone()
        cursor.close()
        connection.close()
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("INSERT INTO job(title) VALUES ('theirs')")
        connection = connect_extension(volume, directory)
        errors = [capture_error(connection.execute, sql, [rowid])[1] for _ in range(2)]
        rows = cluster.read_committed_rows(volume, "SELECT title FROM job")
        check_result(f"{name}, {sql[:22]}", ("theirs",) in rows, (errors, rows))
        connection.execute("INSERT INTO search(rowid, title) VALUES (10, 1)")
        call_function(connection, "lazypage_outbox()")
        connection.execute(DELETE_SQL, [rowid])
        assert ("theirs",) not in cluster.read_committed_rows(volume, "SELECT title FROM job")
exit_with_status()
