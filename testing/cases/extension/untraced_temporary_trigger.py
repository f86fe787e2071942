"""Input: under the application's own trace, an offline COMMIT sets a job's title and status.
A TEMP trigger may copy the status. Another device cancels the job, and `theirs` is kept.
Expected: (K361) no copy of the omitted status commits. Without a trigger, the title commits.
Fault: the copy 'done' commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

SETUP_SQL = "ALTER TABLE job ADD copy; CREATE TABLE log(body PRIMARY KEY) WITHOUT ROWID"
VALUES_SQL = "SELECT body FROM log UNION SELECT copy FROM job UNION SELECT title FROM job"
UPDATE_SQL = "UPDATE job SET title = 'valve', status = 'done' WHERE id = 101"
INSERT_SQL = "INSERT INTO note(body) VALUES ('a')"
TRIGGER_SQL = "CREATE TEMP TRIGGER copy_status {} UPDATE OF status ON job BEGIN {}; END"
LOG_SQL = "INSERT INTO log VALUES (new.status)"
COPY_SQL = "UPDATE job SET copy = new.status WHERE id = new.id"

cluster = Cluster()
for trigger_name, temporary_sql in [
    ("no trigger", "CREATE TEMP TABLE scratch(value)"),
    ("same row", TRIGGER_SQL.format("AFTER", COPY_SQL)),
    ("BEFORE, WITHOUT ROWID", TRIGGER_SQL.format("BEFORE", LOG_SQL)),
    ("AFTER, WITHOUT ROWID", TRIGGER_SQL.format("AFTER", LOG_SQL)),
]:
    for name, sql in [
        ("autocommit", UPDATE_SQL),
        ("first statement", f"BEGIN; {UPDATE_SQL}; {INSERT_SQL}; COMMIT"),
        ("last statement", f"BEGIN IMMEDIATE; {INSERT_SQL}, ('b'); {UPDATE_SQL}; COMMIT"),
    ]:
        volume = cluster.create_volume(JOBS_SQL + SETUP_SQL)
        connection = open_offline_extension(cluster, volume)
        connection.set_trace_callback(len)
        connection.executescript(f"{temporary_sql}; {sql}; DROP TRIGGER IF EXISTS copy_status")
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
        (conflict,) = recover_commits(connection)
        capture_error(call_function, connection, "lazypage_resolve(?, 'theirs')", conflict["token"])
        call_function(connection, "lazypage_sync()")
        connection.close()
        rows = cluster.read_committed_rows(volume, VALUES_SQL)
        has_title = ("valve",) in rows or trigger_name != "no trigger"
        check_result(f"{trigger_name}, {name}", has_title and ("done",) not in rows, rows)
exit_with_status()
