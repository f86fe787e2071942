"""Input: an offline COMMIT of the extension adds a note if job 101 is open. Another device cancels
the job. The application resolves only conflicts without rows.
Expected: (C33, K12) a conflict remains, and the note is not committed.
Fault: the resolution does not check rows that were only read, so the note commits.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

INSERT_SQL = "INSERT INTO note(body) SELECT status FROM job WHERE id = 101 AND status = 'open'"
cluster = Cluster()
for name, uses_submit in (("control: lazypage_submit", True), ("offline COMMIT", False)):
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    script = f"SELECT status FROM job WHERE id = 101; {INSERT_SQL}"
    if uses_submit:
        call_function(connection, "lazypage_submit(?)", script)
    else:
        connection.executescript(f"BEGIN; {script}; COMMIT")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 101")
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
