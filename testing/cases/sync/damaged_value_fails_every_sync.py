"""Input: offline, a device queues a 30 KB value, and then an unrelated edit of a row that is not resident.
Four bytes of the value in the file `outbox` are damaged. The device syncs three times.
Expected: the damaged write is reported with Corrupt, and the other commits (C17; rust-client.md,
"Stored format": "That write is reported with Corrupt").
bb9feb3: every sync fails, and both writes are listed as queued without an error.
"""

import os

from support import Cluster, capture_error, check_result, exit_with_status
from support.device import JOBS_SQL

cluster = Cluster()
for name, job_id in (("control: the second row is resident", 2), ("it is not resident", 900)):
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    with cluster.client.open_replica(volume, directory) as device:
        device.query("SELECT * FROM job WHERE id < 10")
        device.queue_script("UPDATE job SET detail = ? WHERE id = 1", (os.urandom(30_000),))
        device.queue_script("UPDATE job SET status = 'done' WHERE id = ?", (job_id,))
    with open(directory / "outbox", "r+b") as outbox_file:
        outbox_file.seek(100)
        outbox_file.write(b"XXXX")
    device = cluster.client.open_replica(volume, directory)
    reports, errors = zip(*(capture_error(device.sync) for _ in range(3)), strict=False)
    refusal_kinds = {write.error.kind for it in reports if it for write in it.conflicts}
    states = [write.state for write in device.list_outbox()]
    rows = cluster.read_committed_rows(volume, "SELECT id FROM job WHERE status = 'done'")
    actual = f"outbox {states}, reported {sorted(refusal_kinds)}, last sync error {errors[-1]}"
    check_result(name, rows == [(job_id,)] and "Corrupt" in refusal_kinds, actual)
exit_with_status()
