"""Input: a queued `checked` write closes job 1 and deletes its notes, of which there are none, on the device
or on the server. It is refused, because device_b has changed the status. device_a forces it twice.
Expected: the forced write commits (W23). After SnapshotExpired, force is the only way to send it (C14).
bb9feb3: each attempt is refused with "changes no row and is not optional".
"""

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

cluster = Cluster()
for name, note_job_id in (("control: the job has a note", 1), ("the job has no note", 2)):
    volume = cluster.create_volume(JOBS_SQL + f"INSERT INTO note(job_id) VALUES ({note_job_id});")
    device_a = cluster.open_resident_replica(volume)
    device_a.queue_script(
        "UPDATE job SET status = 'done' WHERE id = 1; DELETE FROM note WHERE job_id = 1"
    )
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 1")
    for _ in range(2):
        for write in device_a.sync().conflicts:
            device_a.force_write(write.transaction_id)
    refusals = upload_outbox(device_a)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
    check_result(name, rows == [("done",)], f"{rows}, {refusals}")
exit_with_status()
