"""K477.
Input: an offline UPDATE needs about 8 s of CPU time. It runs on the device, and is queued.
Expected: the write commits, at the latest by force, or the device refuses it at once (W24, C1).
Fault: the servers refuse it for their limit of 2 s, also after a force.
"""

import time

from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, total); INSERT INTO job VALUES (1, 0)"
CPU_SECONDS, SAMPLE_ROW_COUNT = 8, 1_000_000


def build_write(row_count):
    return f"UPDATE job SET total = ({build_series(row_count)} SELECT sum(n) FROM series)"


cluster = Cluster("--shards", 1)
volume = cluster.create_volume(SETUP_SQL)
replica = cluster.open_resident_replica(volume)
replica.set_offline(True)
start_time = time.process_time()
replica.execute(build_write(SAMPLE_ROW_COUNT))
row_count = int(SAMPLE_ROW_COUNT * CPU_SECONDS / (time.process_time() - start_time))
_, error = capture_error(replica.execute, build_write(row_count))
replica.set_offline(False)
for write in replica.sync().conflicts:
    replica.force_write(write.transaction_id)
refusals = [str(write.error) for write in replica.sync().conflicts]
check_result("a queued write of 8 s", not refusals, f"error {error!r}, refusals {refusals}")
exit_with_status()
