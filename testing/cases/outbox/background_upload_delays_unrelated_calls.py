"""Input: on a link of 200 KB/s, a device with all pages queues a 2 MB photo with background=True. It then
updates an unrelated row and reads it: in `script` mode, or in the default mode.
Expected: both calls return while most of the photo is still unsent (C12).
bb9feb3: the read after the `script` write, and the write in the default mode, each wait for the whole
upload. The timeout does not end them, since the upload is progress.
"""

import os
import time

import lazypage
from support import Cluster, Relay, check_result, exit_with_status
from support.device import JOBS_SQL

cluster = Cluster()
relay = Relay(cluster)
for name, mode in (("control: checked", "checked"), ("script", "script"), ("default mode", None)):
    relay.reset_faults()
    client = lazypage.Client(relay.write_config())
    with cluster.open_resident_replica(cluster.create_volume(JOBS_SQL), client) as device:
        relay.bytes_per_second = 200_000
        sql = "INSERT INTO photo(content) VALUES (?)"
        device.queue_script(sql, (os.urandom(2_000_000),), background=True)
        start_time = time.monotonic()
        device.execute("UPDATE job SET status = 'done' WHERE id = 1", mode=mode)
        device.query("SELECT status FROM job WHERE id = 1")
        progress = device.get_upload_progress()
        unsent_bytes = progress.total_bytes - progress.sent_bytes
        actual = f"{unsent_bytes} bytes unsent after {time.monotonic() - start_time:.1f} s"
        check_result(name, unsent_bytes > 500_000, actual)
exit_with_status()
