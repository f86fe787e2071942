"""Input: on an autocommit connection (DB-API, shell or Kotlin), an offline INSERT of a job lacks a
page and is queued without a local run. An INSERT into a WITHOUT ROWID table follows, which does not
set `last_insert_rowid()`. A note is then inserted with `last_insert_rowid()` as its job.
Expected: (W15) the note belongs to the new job, or the statement fails, as in the control.
bb9feb3: every INSERT marks the counter as known. The note commits under an earlier job.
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

TAG_SQL = "CREATE TABLE tag(name TEXT PRIMARY KEY) WITHOUT ROWID;"
cluster = Cluster()
for name, sql in (
    ("control: a query in between", "SELECT 1"),
    ("an INSERT without a rowid in between", "INSERT INTO tag VALUES ('urgent')"),
):
    volume = cluster.create_volume(JOBS_SQL + TAG_SQL + build_visits(3000))
    replica = cluster.open_replica(volume)
    replica.query("SELECT * FROM tag; SELECT * FROM note")
    connection = lazypage.Connection(replica, isolation_level=None)
    connection.execute("INSERT INTO job(title) VALUES ('earlier')")
    replica.set_offline(True)
    # The DB-API queues a write without its pages only in a transaction in script mode.
    connection.mode = "script"
    insert_sql = "INSERT INTO job(title) SELECT 'new' FROM visit WHERE id = 1500"
    connection.executescript(f"BEGIN; {insert_sql}; COMMIT")
    connection.mode = None
    connection.execute(sql)
    note_sql = "INSERT INTO note(job_id) VALUES (last_insert_rowid())"
    _, error = capture_error(connection.execute, note_sql)
    refusals = upload_outbox(replica)
    rows = cluster.read_committed_rows(volume, "SELECT title FROM note JOIN job ON job.id = job_id")
    is_correct = rows == ([] if error or refusals else [("new",)])
    check_result(name, is_correct, f"error {error!r}, refusals {refusals}, the note's job {rows}")
exit_with_status()
