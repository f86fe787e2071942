"""Input: under the application's own trace, an offline COMMIT sets a job's title and status, beside
other statements. No trigger or temporary object exists. Another device cancels the job.
Expected: `theirs` keeps 'cancelled', and commits the title.
Fault: it is refused, because the rows "include the effects" of a trigger.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function, recover_commits

UPDATE_SQL = "UPDATE job SET title = 'valve', status = 'done' WHERE id = 101"
INSERT_SQL = "INSERT INTO note(body) VALUES ('a')"
DELETE_SQL = "DELETE FROM note WHERE id = 9"
READ_SQL = "SELECT * FROM job; SELECT * FROM note; SELECT * FROM tag"

cluster = Cluster()
for name, statements in [
    ("control: one other statement", [INSERT_SQL, UPDATE_SQL]),
    ("two inserts", [INSERT_SQL, INSERT_SQL, UPDATE_SQL]),
    ("DELETE without a match", [UPDATE_SQL, DELETE_SQL]),
    ("WITHOUT ROWID", [UPDATE_SQL, "INSERT INTO tag VALUES (1)", INSERT_SQL]),
]:
    for preparation, preparation_sql in [
        ("queries", READ_SQL),
        ("prefetch", f"SELECT lazypage_prefetch('{READ_SQL}')"),
    ]:
        volume = cluster.create_volume(f"{JOBS_SQL} CREATE TABLE tag(id PRIMARY KEY) WITHOUT ROWID")
        connection = connect_extension(volume, cluster.create_path())
        connection.set_trace_callback(len)
        connection.executescript(preparation_sql)
        call_function(connection, "lazypage_set_offline(1)")
        connection.executescript(";".join(["BEGIN", *statements, "COMMIT"]))
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
        (conflict,) = recover_commits(connection)
        expression = "lazypage_resolve(?, 'theirs')"
        _, error = capture_error(call_function, connection, expression, conflict["token"])
        call_function(connection, "lazypage_sync()")
        connection.close()
        rows = cluster.read_committed_rows(volume, "SELECT title, status FROM job WHERE id = 101")
        check_result(f"{name}, {preparation}", rows == [("valve", "cancelled")], error or rows)
exit_with_status()
