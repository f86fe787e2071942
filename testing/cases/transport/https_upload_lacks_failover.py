"""K158. Input: a device syncs over HTTPS. The network then drops that connection without a reset,
and the device commits 1 MB of pages.
Expected (R2, O1): the call continues on a new connection, and the write is applied once.
A replica's commit is not a bulk call. `bulk_https_upload_leaves_a_silent_connection` covers those.
"""

import os
import time

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status

cluster = Cluster()
relay = Relay(cluster)
volume = cluster.create_volume("CREATE TABLE photo(content)")
for name, mode in (("control: no fault", None), *((mode, mode) for mode in ("strict", "script"))):
    replica = cluster.open_replica(volume, lazypage.Client(relay.write_config("https")))
    replica.query("SELECT count(*) FROM photo")
    if mode:
        relay.drop_existing_flows()
    start_time = time.monotonic()
    sql, parameters = "INSERT INTO photo VALUES (?)", [os.urandom(1 << 20)]
    _, error = capture_error(replica.execute, sql, parameters, mode=mode or "strict")
    check_result(name, not error, f"error {error!r} after {time.monotonic() - start_time:.0f} s")
rows = cluster.read_committed_rows(volume, "SELECT count(*) FROM photo")
check_result("each write is applied once", [list(row) for row in rows] == [[3]], rows)
exit_with_status()
