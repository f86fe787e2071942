"""Input: offline COMMITs of the extension insert a job, and later (a) add a note to it and delete it
again, or (b) set its status together with that of job 101. Another device inserts a job, which takes
the same rowid, and in (b) also updates job 101. The application resolves each conflict with `mine`.
Expected: (C34, W19, W20, B1) the later COMMITs follow the renumbered row. The other device's job,
which this device has never seen, is unchanged. Each resolution succeeds, and the outbox ends empty.
bb9feb3: the first `mine` renumbers the job. The next conflict lists the old rowid, which is now the
other device's job, and `mine` deletes (a) or overwrites (b) that job instead of this device's.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import (
    JOBS_SQL,
    MAX_RECOVERY_ROUND_COUNT,
    call_function,
    open_offline_extension,
)

INSERT_SQL = "INSERT INTO job(title, status) VALUES ('{}', 'open')"
DELETING_COMMITS = f"""
    {INSERT_SQL.format("mine")};
    INSERT INTO note(job_id, body) VALUES (last_insert_rowid(), 'entered by mistake');
    BEGIN; DELETE FROM note; DELETE FROM job WHERE title = 'mine'; COMMIT"""
UPDATING_COMMITS = f"""
    {INSERT_SQL.format("mine")};
    UPDATE job SET status = 'done' WHERE title IN ('mine', 'pump')"""
THEIR_INSERT = "INSERT INTO job(title, status) VALUES ('theirs', 'urgent')"
THEIR_INSERT_AT_FREE_ROWID = "INSERT INTO job VALUES (500, 'theirs', 'urgent')"
THEIR_UPDATE = "UPDATE job SET status = 'cancelled' WHERE id = 101"

cluster = Cluster()
for name, offline_sql, concurrent_sql in [
    ("control: DELETE, free rowid", DELETING_COMMITS, THEIR_INSERT_AT_FREE_ROWID),
    ("DELETE of the renumbered row", DELETING_COMMITS, THEIR_INSERT),
    ("control: UPDATE, no other conflict", UPDATING_COMMITS, THEIR_INSERT),
    ("UPDATE of the renumbered row", UPDATING_COMMITS, f"{THEIR_INSERT}; {THEIR_UPDATE}"),
]:
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(offline_sql)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(concurrent_sql)
    call_function(connection, "lazypage_set_offline(0)")
    errors = []
    for _ in range(MAX_RECOVERY_ROUND_COUNT):
        for conflict in call_function(connection, "lazypage_conflicts()"):
            token = conflict["token"]
            errors.append(
                capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", token)[1]
            )
        call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT title, status FROM job WHERE id > 102")
    states = [write["state"] for write in call_function(connection, "lazypage_outbox()")]
    is_correct = ("theirs", "urgent") in rows and not any(errors) and not states
    check_result(name, is_correct, f"rows {rows}, resolution errors {errors}, outbox {states}")
exit_with_status()
