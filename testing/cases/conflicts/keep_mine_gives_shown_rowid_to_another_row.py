"""Input: offline, device_a inserts one note for each of three open jobs, with INSERT ... SELECT. It reads the
id of job 2's note, and writes that note's body. device_b cancels job 1. device_a keeps mine.
Expected: the resolution succeeds, the outbox ends empty, and job 2's note has the body (W17, W20, P9.1).
bb9feb3: the INSERT runs again with two rows, so each id moves to the next job. The body commits on the
note of job 3.
"""

from support import Cluster, check_result, exit_with_status
from support.device import JOBS_SQL, resolve_conflicts

cluster = Cluster()
for name, cancelled_id in (("control: the last job is cancelled", 3), ("the first job", 1)):
    volume = cluster.create_volume(JOBS_SQL)
    device_a = cluster.open_resident_replica(volume)
    device_a.queue_script(
        "INSERT INTO note(job_id) SELECT id FROM job WHERE id <= 3 AND status = 'open'"
    )
    (note_key,) = device_a.query("SELECT id FROM note WHERE job_id = 2").rows
    device_a.queue_script("UPDATE note SET body = 'gas leak' WHERE id = ?", note_key)
    sql = "UPDATE job SET status = 'cancelled' WHERE id = ?"
    cluster.open_replica(volume).execute(sql, (cancelled_id,))
    device_a.sync()
    outcome = resolve_conflicts(device_a, device_a.list_conflicts(), "mine")
    rows = cluster.read_committed_rows(volume, "SELECT job_id FROM note WHERE body = 'gas leak'")
    is_correct = outcome.is_complete and rows == [(2,)]
    check_result(name, is_correct, f"the body is on the note of job {rows}, {outcome}")
exit_with_status()
