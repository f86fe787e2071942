"""Input: a device queues a `strict` write with a supplied transaction id: it closes job 1 and inserts an
invoice. Its directory is backed up. Another device changes the job. The device syncs and keeps mine.
The backup is restored, syncs, and keeps mine for each conflict that it lists.
Expected: one invoice. The copy reports the write as committed or unknown (P7.5, P2.3, P7.3, B2).
bb9feb3: the copy lists the committed write as refused, and its resolution commits a second invoice.
"""

import shutil
import uuid

from support import Cluster, capture_error, check_result, exit_with_status
from support.device import JOBS_SQL

SQL = "UPDATE job SET status = 'done' WHERE id = 1; INSERT INTO note(body) VALUES ('invoice')"
cluster = Cluster()
for name, transaction_id in (("control: generated id", None), ("supplied id", str(uuid.uuid4()))):
    volume = cluster.create_volume(JOBS_SQL)
    directory, backup_directory = cluster.create_path(), cluster.create_path()
    with cluster.client.open_replica(volume, directory) as device:
        device.query("PRAGMA integrity_check")
        device.queue_script(SQL, mode="strict", transaction_id=transaction_id)
    shutil.copytree(directory, backup_directory)
    cluster.open_replica(volume).execute("UPDATE job SET status = 'held' WHERE id = 1")
    states = []
    for copy_directory in (directory, backup_directory):
        with cluster.client.open_replica(volume, copy_directory) as device:
            states += [(write.state, write.error.kind) for write in device.sync().conflicts]
            for conflict in device.list_conflicts():
                capture_error(device.resolve_conflict, conflict, "mine")
            device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, rows == [("invoice",)], f"{states}, {rows}")
exit_with_status()
