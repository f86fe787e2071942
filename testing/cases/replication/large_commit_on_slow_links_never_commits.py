"""K651.
Input: the links between the nodes carry 20 Mbit/s, without loss or delay. One write stores a photo
of 4 MB, which is below the limit of an inline commit.
Expected: it commits after about 2 s, and no leader changes (P5.2).
Fault: one batch per peer is in flight, so no heartbeat passes the entry. The leader steps down after
0.8 s in all of its groups, and the election discards the entry. Each retry repeats that.
"""

import contextlib
import socket
import time

from support import capture_error, check_result, exit_with_status
from support.consensus import PeerProxy, ServeCluster

LINK_BYTES_PER_SECOND = 2_500_000


def copy_stream_slowly(proxy, source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            time.sleep(len(data) / LINK_BYTES_PER_SECOND)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def count_elections():
    logs = (cluster.get_log_path(it).read_text() for it in cluster.machine_ids)
    return sum(log.count("leading a group") for log in logs)


def insert_photos(photo_count, photo_bytes):
    """Returns whether all photos were committed, and a description."""
    election_count, start_time = count_elections(), time.monotonic()
    sql = f"INSERT INTO job VALUES (randomblob({photo_bytes}))"
    results = [capture_error(client.execute_remote, volume, sql) for _ in range(photo_count)]
    errors = [str(error) for _, error in results if error]
    duration, election_count = time.monotonic() - start_time, count_elections() - election_count
    return not errors, f"{duration:.1f} s, {election_count} elections, errors {errors}"


PeerProxy.copy_stream = copy_stream_slowly
cluster = ServeCluster(uses_proxies=True, tuning="placement.balance_load = false")
cluster.bootstrap_machines()
(volume,), client = cluster.create_volumes(1), cluster.create_client(timeout=25)
is_committed, description = insert_photos(10, 400_000)
assert is_committed, f"the control has failed: {description}"
check_result("control: ten commits of 400 KB", is_committed, description)
check_result("one commit of 4 MB", *insert_photos(1, 4_000_000))
LINK_BYTES_PER_SECOND = 600_000
check_result("one commit of 4 MB that outlasts its batch's timeout", *insert_photos(1, 4_000_000))
exit_with_status()
