"""Input: an offline COMMIT of the extension stores a status that it has read through a blob handle.
Another device changes the status. The application resolves only conflicts without rows.
Expected: (P8.1, K12) a conflict remains, and the note is not committed.
Fault: the read is not checked, so the note commits.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

cluster = Cluster()
for name, uses_handle in (("control: SELECT", False), ("blob handle", True)):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    if uses_handle:
        with connection.blobopen("job", "status", 101, readonly=True) as blob:
            status = blob.read()
    else:
        (status,) = connection.execute("SELECT status FROM job WHERE id = 101").fetchone()
    connection.execute("INSERT INTO note(body) VALUES (?)", (status,))
    connection.commit()
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
