"""Input: both devices insert job 5000. device_a's write also inserts a note whose job_id is
last_insert_rowid(). device_a keeps mine, or theirs.
Expected: the note commits with job_id 5000, as on the device, and the outbox ends empty (W20, W15, P9.1).
bb9feb3: the INSERT of the job is rewritten or left out, so the note commits with job_id 0.
"""

from support import Cluster, check_result, exit_with_status
from support.device import JOBS_SQL, run_resolution

INSERT_SQL = "INSERT INTO job(id, status) VALUES (5000, '{}')"
cluster = Cluster()
for name, job_id in (("control: a literal", "5000"), ("the function", "last_insert_rowid()")):
    own_writes = [f"{INSERT_SQL.format('mine')}; INSERT INTO note(job_id) VALUES ({job_id})"]
    for resolution in ("mine", "theirs"):
        volume, _, outcome = run_resolution(
            cluster, JOBS_SQL, own_writes, INSERT_SQL.format("theirs"), resolution
        )
        rows = cluster.read_committed_rows(volume, "SELECT job_id FROM note")
        is_correct = outcome.is_complete and rows == [(5000,)]
        check_result(f"{name}, {resolution}", is_correct, f"rows {rows}, {outcome}")
exit_with_status()
