"""P8.2, K13: a device queues an edit of each of 60 jobs. One commit of another device moves equal jobs
to 20 separate rowids among them. Its key list is in the tail, or in a layer that no node has cached.

Expected: exactly the edits of those 20 jobs are refused, whether they run inline or in a worker.
Fault: a commit lists at most 8 ranges, so the edits reach the other jobs.
"""

import lazypage
from support import Cluster, build_series, check_result, exit_with_status, get_json, upload_outbox

JOB_IDS = range(1, 61)
# A script with this parameter is too large to run inline.
LARGE_VALUE = bytes(300_000)

cluster = Cluster("--shards", 1)
for is_cold, padding in ((False, b""), (True, b""), (True, LARGE_VALUE)):
    volume = cluster.create_volume(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, status);
        {build_series(120)} INSERT INTO job SELECT n, 'open' FROM series"""
    )
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    for job_id in JOB_IDS:
        parameters = (job_id, padding if job_id <= 6 else b"")
        device.execute(
            [
                lazypage.Statement(
                    "UPDATE job SET status = 'done' WHERE id = ? AND ? IS NOT NULL", parameters
                )
            ]
        )
    with cluster.open_replica(volume) as office:
        office.execute(
            "DELETE FROM job WHERE id <= 60 AND id % 3 = 0; UPDATE job SET id = id - 60 WHERE id % 3 = 0"
        )
    if is_cold:
        get_json("gc", volume)
        cluster.run_command("down")
        cluster.run_command("up", "--detach")
    refusal_count = len(upload_outbox(device))
    done_ids = [
        job_id
        for (job_id,) in cluster.read_committed_rows(
            volume, "SELECT id FROM job WHERE status = 'done'"
        )
    ]
    is_exact = (refusal_count, done_ids) == (20, [job_id for job_id in JOB_IDS if job_id % 3])
    check_result(
        f"{is_cold=}, {len(padding)} bytes of parameters",
        is_exact,
        f"{refusal_count} refused, {len(done_ids)} done",
    )
exit_with_status()
