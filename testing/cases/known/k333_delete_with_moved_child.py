"""Input: an offline COMMIT of the extension moves a note away from a job, and deletes that job.
Another device adds a note to it. The application keeps `mine`.
Expected: (W20, K333) the job and the new note are deleted.
Fault: the next sync refuses the write again.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support_connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

SCHEMA_SQL = JOBS_SQL.replace("REFERENCES job", "REFERENCES job ON DELETE CASCADE")

cluster = Cluster()
for name, job_id in [("control: the note stays", 101), ("the note moves", 102)]:
    volume = cluster.create_volume(f"{SCHEMA_SQL} INSERT INTO note VALUES (5, {job_id}, 'old')")
    connection = open_offline_extension(cluster, volume)
    connection.executescript(
        "BEGIN; UPDATE note SET job_id = 101 WHERE id = 5; DELETE FROM job WHERE id = 102; COMMIT"
    )
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO note VALUES (1, 102, 'theirs')")
    (conflict,) = recover_commits(connection)
    capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job UNION ALL SELECT id FROM note")
    check_result(name, rows == [(101,), (5,)], f"{rows=}")
exit_with_status()
