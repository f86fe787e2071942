"""Input: two copies of a replica have one conflict. The first keeps theirs, which leaves nothing of
the write, and syncs. The second keeps mine.
Expected: (W22) the first resolution holds, and the second copy's write is reported.
Fault: the second resolution commits.
"""

import shutil

from support import Cluster, check_result, exit_with_status, upload_outbox
from support_connectors import JOBS_SQL

cluster = Cluster()
for name, condition in (("control: another row is kept", ""), ("one row", "WHERE id = 101")):
    volume = cluster.create_volume(JOBS_SQL)
    directories = {resolution: cluster.create_path() for resolution in ("theirs", "mine")}
    with cluster.client.open_replica(volume, directories["theirs"]) as replica:
        replica.sync()
        replica.query("PRAGMA integrity_check")
        replica.set_offline(True)
        replica.execute(f"UPDATE job SET status = 'mine' {condition}")
        cluster.open_replica(volume).execute("UPDATE job SET status = 'theirs' WHERE id = 101")
        upload_outbox(replica)
    shutil.copytree(*directories.values())
    for resolution, directory in directories.items():
        with cluster.client.open_replica(volume, directory) as replica:
            replica.resolve_conflict(replica.list_conflicts()[0], resolution)
            refusals = upload_outbox(replica)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 101")
    check_result(name, rows == [("theirs",)] and refusals, f"{rows}, {refusals}")
exit_with_status()
