"""Input: an offline COMMIT of the extension finishes one job and deletes another. Another device adds
a note to the deleted job. The application keeps `mine`.
Expected: (C33, W20, K333) the conflict lists that note, and the foreign key's action applies to it.
Fault: each sync refuses the write again, as a conflict without rows.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

DELETE_SQL = "UPDATE job SET status = 'done' WHERE id = 101; DELETE FROM job WHERE id = 102"
OLD_NOTE_SQL = "INSERT INTO note VALUES (5, 102, 'old');"
TRIGGER_SQL = "CREATE TRIGGER log AFTER DELETE ON note BEGIN UPDATE job SET title = 'x'; END"
RESULT_SQL = """SELECT (SELECT group_concat(status) FROM job),
    (SELECT group_concat(id || ':' || quote(job_id)) FROM note NOT INDEXED)"""

cluster = Cluster()
for action, setup_sql, own_sql, expected in [
    ("CASCADE", "", DELETE_SQL, ("done", None)),
    ("CASCADE", OLD_NOTE_SQL, DELETE_SQL, ("done", None)),
    ("SET NULL", "", DELETE_SQL, ("done", "1:NULL")),
    ("SET NULL", OLD_NOTE_SQL, DELETE_SQL, ("done", "1:NULL,5:NULL")),
    # None of these may commit with a cascade.
    ("NO ACTION", "", DELETE_SQL, ("open,open", "1:102")),
    ("CASCADE", TRIGGER_SQL + ";" + OLD_NOTE_SQL, DELETE_SQL, ("open,open", "1:102,5:102")),
    ("CASCADE", "", "UPDATE job SET id = 103 WHERE id = 102", ("open,open", "1:102")),
    (
        "CASCADE",
        OLD_NOTE_SQL,
        f"UPDATE note SET job_id = 101; {DELETE_SQL}",
        ("open,open", "1:102,5:102"),
    ),
]:
    schema_sql = JOBS_SQL.replace("REFERENCES job", f"REFERENCES job ON DELETE {action}")
    volume = cluster.create_volume(schema_sql + setup_sql)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"BEGIN; {own_sql}; COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO note VALUES (1, 102, 'theirs')")
    (conflict,) = recover_commits(connection)
    effects = [row["key"] for row in conflict["rows"] if row["cause"] == "side_effect"]
    token = conflict["token"]
    _, error = capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", token)
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, RESULT_SQL)
    is_correct = rows == [expected] and (expected[0] != "done" or effects == [{"id": 1}])
    check_result(f"{action}, {setup_sql} {own_sql}", is_correct, f"{rows=}, {effects=}, {error=}")
exit_with_status()
