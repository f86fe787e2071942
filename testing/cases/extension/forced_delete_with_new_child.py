"""Input: an offline COMMIT of the extension deletes a job. Another device adds a note to it, with
a reply. The application forces the write.
Expected: (W23, K333) the foreign keys' actions apply, unless they would skip a trigger or reach a
row that the COMMIT keeps. Such a write can be forced once the new note is gone.
Fault: each sync refuses the write again.
"""

import sqlite3

from support import Cluster, check_result, exit_with_status
from support_connectors import JOBS_SQL, call_function, open_offline_extension

SETUP_SQL = """CREATE TABLE reply(note_id REFERENCES note ON DELETE CASCADE);
    INSERT INTO note VALUES (5, 102, 'old');"""
TRIGGER_SQL = "CREATE TRIGGER log AFTER DELETE ON reply BEGIN UPDATE job SET title = 'x'; END"
DELETE_SQL = "UPDATE job SET status = 'done' WHERE id = 101; DELETE FROM job WHERE id = 102"
RESULT_SQL = """SELECT (SELECT group_concat(status) FROM job),
    (SELECT group_concat(id || ':' || quote(job_id)) FROM note NOT INDEXED),
    (SELECT count(*) FROM reply)"""


def force_commit(connection: sqlite3.Connection) -> None:
    call_function(connection, "lazypage_set_offline(0)")
    call_function(connection, "lazypage_sync()")
    for conflict in call_function(connection, "lazypage_conflicts()"):
        call_function(connection, "lazypage_retry(?, 1)", conflict["transaction_id"])
    call_function(connection, "lazypage_sync()")


cluster = Cluster()
for action, trigger_sql, own_sql, is_safe, expected in [
    ("CASCADE", "", "", True, ("done", None, 0)),
    ("SET NULL", "", "", True, ("done", "1:NULL,5:NULL", 1)),
    ("CASCADE", "", "DELETE FROM note", True, ("done", None, 0)),
    ("NO ACTION", "", "DELETE FROM note", False, ("done", None, 0)),
    ("CASCADE", TRIGGER_SQL, "", False, ("done", None, 0)),
    ("CASCADE", "", "UPDATE note SET job_id = 101", False, ("done", "5:101", 0)),
    ("CASCADE", "", "UPDATE note SET job_id = NULL", False, ("done", "5:NULL", 0)),
]:
    name = f"{action}, {trigger_sql}{own_sql}"
    schema_sql = JOBS_SQL.replace("REFERENCES job", f"REFERENCES job ON DELETE {action}")
    volume = cluster.create_volume(schema_sql + SETUP_SQL + trigger_sql)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"BEGIN; {own_sql}; {DELETE_SQL}; COMMIT")
    other_replica = cluster.open_replica(volume)
    other_replica.execute("INSERT INTO note VALUES (1, 102, 'new'); INSERT INTO reply VALUES (1)")
    force_commit(connection)
    if not is_safe:
        rows = cluster.read_committed_rows(volume, RESULT_SQL)
        check_result(f"{name}, refused", rows == [("open,open", "1:102,5:102", 1)], rows)
        other_replica.execute("DELETE FROM note WHERE id = 1")
        force_commit(connection)
    rows = cluster.read_committed_rows(volume, RESULT_SQL)
    check_result(name, rows == [expected], rows)
exit_with_status()
