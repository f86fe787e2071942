"""Input: one connection commits `refused` on a stale snapshot, again and again. Other connections of the replica read meanwhile.
Expected (B2, K557): no read returns that value, since no such COMMIT succeeds.
Fault: a reader decides whether to hide an awaited COMMIT before it opens its view, and so misses one that starts in between.
"""

import sqlite3
import threading
import time

from support import (
    Cluster,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
    start_call,
)

SETUP_SQL = """
    CREATE TABLE job(status);
    CREATE TABLE note(body);
    INSERT INTO job VALUES ('open');"""
MAX_COMMIT_COUNT, READER_COUNT, MAX_DURATION_S = 1500, 6, 30


def count_refused_values(reader: sqlite3.Connection, is_done: threading.Event) -> tuple[int, int]:
    """Returns the number of reads that returned `refused`, and that of all reads."""
    refused_count = read_count = 0
    while not is_done.is_set():
        refused_count += reader.execute("SELECT status FROM job").fetchall() != [("open",)]
        read_count += 1
    return refused_count, read_count


cluster = Cluster("--shards", 1)
volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
writer, *readers = (connect_extension(volume, directory) for _ in range(1 + READER_COUNT))
is_done = threading.Event()
futures = [start_call(count_refused_values, reader, is_done) for reader in readers]
deadline = time.monotonic() + MAX_DURATION_S
for _ in range(MAX_COMMIT_COUNT):
    if time.monotonic() > deadline:
        break
    writer.execute("BEGIN")
    _, error = capture_error(writer.execute, "UPDATE job SET status = 'refused'")
    if not error:
        cluster.client.execute_remote(volume, "INSERT INTO note VALUES (1)")
        assert capture_error(writer.execute, "COMMIT")[1]
    writer.rollback()
is_done.set()
counts = [future.result()[0] for future in futures]
assert cluster.read_committed_rows(volume, "SELECT status FROM job") == [("open",)]
check_result(
    "no read returns a refused value", not any(refused_count for refused_count, _ in counts), counts
)
exit_with_status()
