"""K846.
Input: a replica has queued 100 photos of 100 KB. While it is closed, bytes of its file `view` change.
It is opened again, and reads all photos: offline, or online.
Expected: the file is only a cache, so the read replays the outbox once and returns every photo.
Fault: online, the replay's new pages count as damaged too, so it starts again without end.
"""

import concurrent.futures
import os
from pathlib import Path

from support import Cluster, check_result, exit_with_status, start_call

PHOTO_COUNT, PHOTO_BYTES, TIMEOUT_SECONDS = 100, 100_000, 60
QUERY = "SELECT sum(length(hex(content))) / 2 FROM photo"

cluster = Cluster("--shards", 1)
for name, is_offline in (("control: offline", True), ("online", False)):
    volume = cluster.create_volume("CREATE TABLE photo(id INTEGER PRIMARY KEY, content)")
    replica = cluster.client.open_replica(volume, directory := cluster.create_path())
    replica.query(QUERY)
    replica.set_offline(True)
    for _ in range(PHOTO_COUNT):
        replica.execute("INSERT INTO photo(content) VALUES (?)", (os.urandom(PHOTO_BYTES),))
    replica.close()
    content = bytearray((path := Path(directory) / "view").read_bytes())
    for eighth in range(1, 8):
        content[len(content) * eighth // 8] ^= 1
    path.write_bytes(content)
    replica = cluster.client.open_replica(volume, directory)
    replica.set_offline(is_offline)
    read = start_call(replica.query, QUERY)
    concurrent.futures.wait([read], TIMEOUT_SECONDS)
    result, error = read.result() if read.done() else (None, "still running")
    check_result(name, not error and result.rows == [(PHOTO_COUNT * PHOTO_BYTES,)], error)
exit_with_status()
