"""Input: an offline device queues 100 `script` writes, or (control) 5, that all have the same parameter of 8 MiB. It then
syncs with an idle cluster that has the default settings, four times, and is reopened once.
Expected: every write commits once (C11, P7.2).
bb9feb3: no write commits, although the syncs succeed. The node refuses the exchange with `Overloaded`.
Requires 1 GB of disk and 2 GB of memory.
"""

import os
import shutil

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster()
client, content = lazypage.Client(timeout=10), os.urandom(8 << 20)
for name, write_count in (("control, 5 writes", 5), ("100 writes", 100)):
    volume, directory = (
        cluster.create_volume("CREATE TABLE attachment(byte_count)"),
        cluster.create_path(),
    )
    with client.open_replica(volume, directory) as device:
        device.sync_and_query("PRAGMA integrity_check")
        for _ in range(write_count):
            device.queue_script(
                "INSERT INTO attachment VALUES (length(?))", (content,), mode="script"
            )
    errors = []
    for _ in range(2):
        with client.open_replica(volume, directory) as device:
            errors += [capture_error(device.sync)[1] for _ in range(2)]
            remaining_count = len(device.list_outbox())
    shutil.rmtree(directory)
    [(row_count,)] = cluster.read_committed_rows(volume, "SELECT count(*) FROM attachment")
    actual = f"{row_count} rows are committed, {remaining_count} writes remain, errors {[it and it.kind for it in errors]}"
    check_result(name, remaining_count == 0 and row_count == write_count, actual)
exit_with_status()
