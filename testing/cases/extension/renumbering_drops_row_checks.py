"""Input: an offline COMMIT of the extension inserts a job and moves note 7 to it. Another device
inserts a job with the same rowid. It also (a) deletes note 7 and inserts another note, which reuses
that rowid, or (b) adds a column and fills it, while a second offline COMMIT deletes the note. The
application keeps `mine` for each conflict whose rows all have the cause `failed`, as the row with a
taken rowid has.
Expected: (P8.2, P8.3, W12, W19) the note is listed as deleted or changed by them, as it is if no
rowid is taken. Their note stays as it is.
3c1cac0: renumbering drops the statement's expectation after comparing only the recorded columns.
(a) Their new note moves to this device's job. (b) Their value is deleted, and was never listed.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

SETUP_SQL = JOBS_SQL + "INSERT INTO note VALUES (6, 101, 'first'), (7, 101, 'second');"
MOVE_SQL = """BEGIN; INSERT INTO job(title) VALUES ('mine');
    UPDATE note SET job_id = last_insert_rowid() WHERE id = 7; COMMIT;"""
DELETE_SQL = "DELETE FROM note WHERE id = 7;"
REUSE_SQL = DELETE_SQL + "INSERT INTO note(job_id, body) VALUES (101, 'theirs');"
COLUMN_SQL = "ALTER TABLE note ADD COLUMN reply; UPDATE note SET reply = 'theirs' WHERE id = 7;"
COLLISION_SQL = "INSERT INTO job(title) VALUES ('theirs');"
QUERY = "SELECT * FROM note WHERE id = 7"
ROUND_COUNT = 3

cluster = Cluster()


def check_other_note(name: str, offline_sql: str, concurrent_sql: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(offline_sql)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(concurrent_sql)
    expected_rows = cluster.read_committed_rows(volume, QUERY)
    for _ in range(ROUND_COUNT):
        for conflict in recover_commits(connection):
            if all(row["cause"] == "failed" for row in conflict["rows"]):
                token = conflict["token"]
                capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", token)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, QUERY)
    actual = f"theirs {expected_rows}, committed {rows}, {len(conflicts)} conflicts"
    check_result(name, rows == expected_rows, actual)


check_other_note("control: reused note, no taken rowid", MOVE_SQL, REUSE_SQL)
check_other_note("control: added column, no taken rowid", MOVE_SQL + DELETE_SQL, COLUMN_SQL)
check_other_note("reused note", MOVE_SQL, COLLISION_SQL + REUSE_SQL)
check_other_note("added column", MOVE_SQL + DELETE_SQL, COLLISION_SQL + COLUMN_SQL)
exit_with_status()
