"""Input: two copies of a replica have one conflict. One keeps theirs, which leaves nothing of the
write. The other keeps mine. They sync in either order.
Expected: (W22) the first resolution holds, and the second copy's write is reported.
Fault: the second resolution commits, or is not told of the first.
"""

import shutil

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.connectors import JOBS_SQL

cluster = Cluster()
for name, condition, order in (
    ("control: another row is kept", "", ("theirs", "mine")),
    ("theirs first", "WHERE id = 101", ("theirs", "mine")),
    ("mine first", "WHERE id = 101", ("mine", "theirs")),
):
    volume = cluster.create_volume(JOBS_SQL)
    directories = {resolution: cluster.create_path() for resolution in order}
    with cluster.client.open_replica(volume, directories[order[0]]) as replica:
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
    check_result(name, rows == [order[:1]] and refusals, f"{rows}, {refusals}")
exit_with_status()
