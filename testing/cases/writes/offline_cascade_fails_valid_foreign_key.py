"""Input: `job` has a text primary key, and `note` references it with ON DELETE CASCADE. A device
pins 40 jobs and their notes, and goes offline. It deletes each job in turn, and discards the write.
Expected: each DELETE is queued and shows at once (L3, L5), as with all pages resident (control).
bb9feb3: some fail with "FOREIGN KEY constraint failed". The cascade looks up the deleted parent to
decrement the violation counter. Its index page is unknown, so the parent is assumed to exist.
"""

import lazypage
from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE job(id TEXT PRIMARY KEY, technician INT);
    CREATE INDEX job_by_technician ON job(technician);
    CREATE TABLE note(job_id TEXT REFERENCES job ON DELETE CASCADE, body);
    CREATE INDEX note_by_job ON note(job_id);
    {build_series(100_280)} INSERT INTO job SELECT printf('%036d', n), n % 2507 FROM series;
    INSERT INTO note SELECT id, 'note' FROM job;"""
JOB_QUERY = "SELECT id FROM job WHERE technician = ?"
NOTE_QUERY = "SELECT id, body FROM job JOIN note ON job_id = id WHERE technician = ?"


def list_failed_deletes(device: lazypage.Replica, technician: int) -> list[str]:
    device.set_offline(False)
    device.pin_query("notes", NOTE_QUERY, (technician,))
    device.sync()
    device.set_offline(True)
    failures = []
    for (job_id,) in device.query(JOB_QUERY, (technician,)).rows:
        result, error = capture_error(device.execute, "DELETE FROM job WHERE id = ?", (job_id,))
        if error:
            failures.append(f"job {int(job_id)}: {error}")
        else:
            device.discard_write(result.transaction_id)
    return failures


cluster = Cluster()
volume = cluster.create_volume(SETUP_SQL)
devices = {
    "control: all pages": cluster.open_resident_replica(volume),
    "pinned pages": cluster.open_replica(volume),
}
for name, device in devices.items():
    failures = [it for index in range(0, 2500, 500) for it in list_failed_deletes(device, index)]
    check_result(name, not failures, failures)
exit_with_status()
