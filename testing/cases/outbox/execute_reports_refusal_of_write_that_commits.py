"""Input: two threads share a replica. One syncs in a loop, and calls retry_write for each write that the
report lists as refused. The other makes 400 strict increments, most of them on a stale snapshot.
Expected: an increment for which `execute` raises StaleSnapshotError is not applied (C7, C20, C22, P2.2).
bb9feb3: some are. The sync reports the write before `execute` has removed it, and `execute` still raises.
An application that then repeats the call applies the increment twice.
"""

import threading

from support import Cluster, capture_error, check_result, exit_with_status, start_call
from support.device import JOBS_SQL

cluster = Cluster()


def check_refused_increments(name, is_retrying):
    volume = cluster.create_volume(JOBS_SQL + "UPDATE job SET owner = 0;")
    device_a, device_b = cluster.open_resident_replica(volume), cluster.open_replica(volume)
    is_finished, refused_ids = threading.Event(), set()

    def run_syncs():
        while not is_finished.is_set():
            for write in device_a.sync().conflicts:
                if is_retrying:
                    capture_error(device_a.retry_write, write.transaction_id)

    sync_future = start_call(run_syncs)
    for job_id in range(1, 401):
        device_b.execute("INSERT INTO note(body) VALUES ('other')", mode="script")
        sql = "UPDATE job SET owner = owner + 1 WHERE id = ?"
        _, error = capture_error(device_a.execute, sql, (job_id,))
        if error and error.kind == "StaleSnapshot":
            refused_ids.add(job_id)
    is_finished.set()
    sync_future.result()
    device_a.sync()
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job WHERE owner > 0")
    applied_count = sum(job_id in refused_ids for (job_id,) in rows)
    actual = f"{applied_count} of {len(refused_ids)} refusals applied"
    check_result(name, refused_ids and not applied_count, actual)


check_refused_increments("control: the other thread only syncs", False)
check_refused_increments("the other thread retries refused writes", True)
exit_with_status()
