"""K166.
Input: a device queues a 2 MB photo with background=True, on a link of 100 KB/s. It then updates an
unrelated row in an interactive transaction.
Expected: (C12) the transaction commits while the photo is still queued.
Fault: in `strict` mode it waits for the whole upload.
"""

import os

import lazypage
from support import Cluster, Relay, check_result, exit_with_status
from support.device import JOBS_SQL

cluster = Cluster()
relay = Relay(cluster)
for name, mode in (("control: checked", "checked"), ("strict", "strict")):
    relay.reset_faults()
    client = lazypage.Client(relay.write_config())
    with cluster.open_resident_replica(cluster.create_volume(JOBS_SQL), client) as device:
        relay.bytes_per_second = 100_000
        sql = "INSERT INTO photo(content) VALUES (?)"
        device.queue_script(sql, (os.urandom(2_000_000),), background=True)
        with lazypage.Connection(device, mode=mode) as connection:
            connection.execute("UPDATE job SET status = 'done' WHERE id = 1")
        queued_count = len(device.list_outbox())
        check_result(name, queued_count == 1, f"{queued_count} queued writes")
exit_with_status()
