"""Input: an offline COMMIT of the extension deletes the last job, inserts a job that gets its
rowid, and finishes job 101. Another device updates the deleted job. The application keeps "theirs".
Expected: (W20, P7.2) the changes that are not listed commit, or the resolution is refused and the
write stays in the outbox, as docs/reference/sqlite-extension.md says for a replaced row.
cc8123e: the DELETE is listed as a `side_effect`. "theirs" succeeds and drops the whole COMMIT,
including the UPDATE of job 101, which bb9feb3 commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

cluster = Cluster()
for name, rowid in (("control: another rowid", "200"), ("the deleted row's rowid", "NULL")):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"""
        BEGIN;
        DELETE FROM job WHERE id = 102;
        INSERT INTO job VALUES ({rowid}, 'boiler', 'new');
        UPDATE job SET status = 'done' WHERE id = 101;
        COMMIT""")
    with cluster.open_replica(volume) as office:
        office.execute("UPDATE job SET status = 'urgent' WHERE id = 102")
    (conflict,) = recover_commits(connection)
    expression = "lazypage_resolve(?, 'theirs')"
    _, error = capture_error(call_function, connection, expression, conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT title, status FROM job")
    is_refused = error and call_function(connection, "lazypage_outbox()")
    check_result(name, is_refused or ("pump", "done") in rows, f"committed {rows}, error {error!r}")
exit_with_status()
