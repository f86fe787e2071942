"""Input: in each of two offline periods, an extension connection inserts a job, and in later
COMMITs adds a note to it and updates it. Another device takes both rowids. The application resolves
both conflicts with "mine" and then syncs, until none remains.
Expected: (C34) each job gets a free rowid, and its later COMMITs follow it.
bb9feb3: both jobs get the rowid 105, because the renumbering ignores the queued writes. The second
job is renumbered again, but its note and its UPDATE commit on the first job.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import (
    JOBS_SQL,
    MAX_RECOVERY_ROUND_COUNT,
    call_function,
    open_resident_extension,
)

QUERY = """
    SELECT title, status, body FROM job LEFT JOIN note ON job_id = job.id
    WHERE title IN ('a', 'b') ORDER BY title, body"""
cluster = Cluster()
for name, conflict_limit in (("control: a sync after each resolution", 1), ("two resolutions", 2)):
    volume = cluster.create_volume(JOBS_SQL)
    connection, office = open_resident_extension(cluster, volume), cluster.open_replica(volume)
    for title in "ab":
        connection.execute("PRAGMA integrity_check").fetchall()
        call_function(connection, "lazypage_set_offline(1)")
        job_id = connection.execute("INSERT INTO job(title) VALUES (?)", (title,)).lastrowid
        connection.execute("INSERT INTO note(job_id, body) VALUES (?, ?)", (job_id, title))
        connection.execute("UPDATE job SET status = ? WHERE id = ?", (title, job_id))
        office.execute("INSERT INTO job(title) VALUES ('theirs')")
        call_function(connection, "lazypage_set_offline(0)")
        call_function(connection, "lazypage_sync()")
    for _ in range(MAX_RECOVERY_ROUND_COUNT):
        for conflict in call_function(connection, "lazypage_conflicts()")[:conflict_limit]:
            expression = "lazypage_resolve(?, 'mine')"
            capture_error(call_function, connection, expression, conflict["token"])
        call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(name, rows == [("a", "a", "a"), ("b", "b", "b")], rows)
exit_with_status()
