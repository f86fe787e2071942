"""Input: offline, a device sets the status of job 102. Another device deletes that job, and inserts
an unrelated one, which gets the same rowid.
Expected: (W19) the conflict lists the row as deleted by them, and the device's value as `mine`.
The application needs that value, since it is told to keep theirs and insert the row anew.
bb9feb3: `mine` is the status of the unrelated job.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.connectors import JOBS_SQL

cluster = Cluster()
for name, job_id in (("control: another rowid", 500), ("a reused rowid", None)):
    volume = cluster.create_volume(JOBS_SQL)
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    replica.execute("UPDATE job SET status = 'done' WHERE id = 102")
    with cluster.open_replica(volume) as office:
        office.execute("DELETE FROM job WHERE id = 102")
        office.execute("INSERT INTO job VALUES (?, 'boiler', 'unrelated')", (job_id,))
    upload_outbox(replica)
    rows = [row for conflict in replica.list_conflicts() for row in conflict.rows]
    values = [column.mine for row in rows if row.is_deleted_by_them for column in row.columns]
    check_result(name, values == ["done"], rows)
exit_with_status()
