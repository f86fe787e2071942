"""K845.
Input: without the table's pages, a device queues `checked` writes, so the server records them. Each needs
a part of the client's timeout, and all together need several times that. One of them conflicts.
Expected: the sync succeeds, since the server finishes one write after another (C2). If each wake ends
before the recording does, a later sync finds the outcomes.
Fault: the server sends no outcome before it has recorded all writes. The timeout cancels the recording,
and the next sync starts it again.
"""

import threading
import time

import lazypage
from support import Cluster, build_series, capture_error, check_result, exit_with_status

SETUP_SQL = f"""
    CREATE TABLE setting(value);
    CREATE TABLE job(id INTEGER PRIMARY KEY, total, padding);
    {build_series(100)} INSERT INTO job SELECT n, 0, zeroblob(1000) FROM series;"""
WRITE_COUNT, CPU_SECONDS, TIMEOUT_SECONDS = 60, 0.15, 6
MAX_DURATION_SECONDS = 150


def build_write(row_count):
    total = f"({build_series(row_count)} SELECT sum(n) FROM series)"
    return f"UPDATE job SET total = {total} WHERE id = ?"


def measure_row_count():
    """Returns the number of rows that takes CPU_SECONDS."""
    with cluster.open_resident_replica(cluster.create_volume(SETUP_SQL)) as device:
        start_time = time.process_time()
        device.queue_script(build_write(1_000_000), (1,))
        return int(1_000_000 * CPU_SECONDS / (time.process_time() - start_time))


def queue_writes():
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.client.open_replica(volume, directory := cluster.create_path())
    device.query("SELECT * FROM setting")
    device.set_offline(True)
    for job_id in range(1, WRITE_COUNT + 1):
        device.execute(write_sql, (job_id,), mode="checked")
    device.close()
    return volume, lazypage.Client(timeout=TIMEOUT_SECONDS).open_replica(volume, directory)


def check_syncs(name, online_seconds, expected_conflict_count):
    volume, device = queue_writes()
    if expected_conflict_count:
        cluster.client.execute_remote(volume, "UPDATE job SET total = -1 WHERE id = 50")
    deadline, sync_count = time.monotonic() + MAX_DURATION_SECONDS, 0
    while "queued" in (states := [it.state for it in device.list_outbox()]):
        if time.monotonic() > deadline:
            break
        device.set_offline(False)
        timer = threading.Timer(online_seconds, device.set_offline, (True,))
        timer.start()
        capture_error(device.sync)
        timer.cancel()
        sync_count += 1
    rows = cluster.read_committed_rows(volume, "SELECT count(*) FROM job WHERE total > 0")
    is_correct = len(states) == expected_conflict_count and "queued" not in states
    description = f"{rows} commits and {len(states)} writes in the outbox after {sync_count} syncs"
    check_result(name, is_correct and rows == [(WRITE_COUNT - len(states),)], description)


cluster = Cluster("--shards", 1)
write_sql = build_write(measure_row_count())
check_syncs("a timeout below the recording's duration", MAX_DURATION_SECONDS, 1)
check_syncs("a wake below the recording's duration", 2, 1)
exit_with_status()
