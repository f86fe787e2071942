"""Input: an offline device edits job 1. Another device replaces it by an equal job with the same
rowid, and then reassigns 129 further rowids of that table in separate commits.
Expected: (P8.2, K13) the edit is refused.
Fault: the history keeps the last 128 reassignments, and the edit commits on the new job.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open')"
REASSIGN_SQL = "DELETE FROM job WHERE id = {}; INSERT INTO job(status) VALUES ('open'), ('open')"
cluster = Cluster()
for name, commit_count in (("control: 100 reassignments", 100), ("130 reassignments", 130)):
    volume = cluster.create_volume(SETUP_SQL)
    device, other_device = (cluster.open_resident_replica(volume) for _ in range(2))
    device.set_offline(True)
    device.execute("UPDATE job SET status = 'done' WHERE id = 1")
    for job_id in range(1, commit_count + 1):
        other_device.execute(REASSIGN_SQL.format(job_id), mode="strict")
    is_refused = bool(upload_outbox(device))
    check_result(name, is_refused, f"{is_refused=}")
exit_with_status()
