"""Input: in script mode, an offline DB-API transaction inserts a job without a local run. The next
one runs an INSERT that sets no rowid, and then stores `last_insert_rowid()`.
Expected: (W15, K227) it stores the new job's id, or the statement fails, as in the control.
cc8123e: a buffered INSERT still marks the counter as known, and 0 commits. At bb9feb3 too, unless
the connection has inserted an earlier row, whose id then commits.
"""

import lazypage
from support import (
    Cluster,
    build_visits,
    capture_error,
    check_result,
    exit_with_status,
    upload_outbox,
)
from support.connectors import JOBS_SQL

SETUP_SQL = "CREATE TABLE tag(name TEXT PRIMARY KEY) WITHOUT ROWID; CREATE TABLE photo(job_id);"
cluster = Cluster()
for name, sql in (
    ("control: no INSERT in between", "SAVEPOINT attempt"),
    ("an INSERT without a rowid", "INSERT INTO tag VALUES ('urgent')"),
    ("an ignored INSERT", "INSERT OR IGNORE INTO job(id) VALUES (101)"),
):
    volume = cluster.create_volume(JOBS_SQL + SETUP_SQL + build_visits(3000))
    replica = cluster.open_replica(volume)
    replica.query("SELECT * FROM tag; SELECT * FROM photo; SELECT * FROM job")
    replica.set_offline(True)
    connection = lazypage.Connection(replica, mode="script")
    connection.execute("INSERT INTO job(title) SELECT 'new' FROM visit WHERE id = 1500")
    connection.commit()
    connection.execute(sql)
    _, error = capture_error(connection.execute, "INSERT INTO photo VALUES (last_insert_rowid())")
    error = capture_error(connection.commit)[1] or error
    refusals = upload_outbox(replica)
    query = "SELECT title, job_id FROM photo LEFT JOIN job ON id = job_id"
    rows = cluster.read_committed_rows(volume, query)
    is_correct = [row[0] for row in rows] == ([] if error or refusals else ["new"])
    check_result(name, is_correct, f"the photo's job {rows}, error {error!r}, refusals {refusals}")
exit_with_status()
