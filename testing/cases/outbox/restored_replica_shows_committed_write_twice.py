"""Input: a device queues a 2 MB photo and then an increment in `script` mode. Its directory is backed up,
and it syncs. The backup is restored, and begins a sync on a slow link that ends after a few seconds.
Expected: the counter reads 1 throughout, or the read fails (L1, P3.1, B5).
bb9feb3: it reads 2, during the sync and offline afterwards. The sync has moved to a snapshot that
includes the increment, and the queued copy is applied on top.
"""

import os
import shutil

import lazypage
from support import (
    Cluster,
    Relay,
    capture_error,
    check_result,
    exit_with_status,
    start_call,
    wait_until,
)
from support.device import JOBS_SQL

QUERY = "SELECT value FROM counter"
cluster = Cluster()
relay = Relay(cluster)
relay.one_way_delay, relay.bytes_per_second = 0.1, 50_000


def check_counter(name, photo_bytes):
    volume = cluster.create_volume(JOBS_SQL + "CREATE TABLE counter AS SELECT 0 AS value;")
    directory, backup_directory = cluster.create_path(), cluster.create_path()
    with cluster.client.open_replica(volume, directory) as device:
        device.query(QUERY)
        device.queue_script("INSERT INTO photo(content) VALUES (?)", (os.urandom(photo_bytes),))
        device.queue_script("UPDATE counter SET value = value + 1", mode="script")
    shutil.copytree(directory, backup_directory)
    with cluster.client.open_replica(volume, directory) as device:
        head_lsn = device.sync().lsn
    restored = lazypage.Client(relay.write_config()).open_replica(volume, backup_directory)
    sync_future = start_call(restored.sync)
    wait_until(lambda: restored.get_status().lsn == head_lsn, timeout=10)
    restored.set_offline(True)
    sync_future.result()
    result, error = capture_error(restored.query, QUERY)
    check_result(name, error or result.rows == [(1,)], error or result.rows)


check_counter("control: a photo of 1 KB", 1000)
check_counter("a photo of 2 MB", 2_000_000)
exit_with_status()
