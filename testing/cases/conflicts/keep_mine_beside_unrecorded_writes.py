"""Input: a device with an almost empty cache queues edits of three jobs, so the server records them.
The first one is refused, and the others commit in the same exchange. The device then edits that job
again or another one, in each mode, online or queued, without the job's page. It resolves with "mine".
Expected: the resolution succeeds. The job has the device's newest value.
Fault: "mine" stores the older value, or is refused because of an edit of another job.
"""

import itertools

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, padding BLOB);
    CREATE TABLE setting(name TEXT);
    {build_series(2000)} INSERT INTO job SELECT n, 'open', zeroblob(1000) FROM series;"""
EDIT_SQL = "UPDATE job SET status = ? WHERE id = ?"

cluster = Cluster("--shards", 1)
variants = itertools.product((1, 1900), ("checked", "script"), ("execute", "queue_script"))
for job_id, mode, method in [(None, None, None), *variants]:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_replica(volume)
    device.query("SELECT * FROM setting")
    for edited_id in (1, 500, 1000):
        device.queue_script(EDIT_SQL, ("older", edited_id))
    cluster.client.execute_remote(volume, EDIT_SQL, ("held", 1))
    refusal_count = len(device.sync().conflicts)
    if method:
        getattr(device, method)(EDIT_SQL, ("newer", job_id), mode=mode)
    (conflict,) = device.list_conflicts()
    error = capture_error(device.resolve_conflict, conflict, "mine")[1]
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
    expected = [("newer" if job_id == 1 else "older",)]
    is_correct = (refusal_count, error, rows, device.list_outbox()) == (1, None, expected, [])
    check_result(f"{method} {mode} edit of job {job_id}", is_correct, f"{rows}, error {error}")
exit_with_status()
