"""Input: `retention = "0s"`. One device commits continuously. Another, which holds a lease, runs
`script` writes that scan a table for about half a second.
Expected: they commit, or get Unavailable or Overloaded (P5.1, P6.1, W3), as with the default.
bb9feb3: they raise SnapshotExpired for the head on which the server's worker began to run them.
"""

import contextlib
import sqlite3
import threading

import lazypage
from support import build_visits, capture_error, check_result, exit_with_status, start_call
from support.storage import TunedCluster

SCAN_SQL = """UPDATE visit SET counter =
    (SELECT sum(length(replace(hex(hex(hex(hex(note)))), '3', 'ab'))) FROM visit) WHERE id = 2"""


def commit_until(replica: lazypage.Replica, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.005):
        replica.execute("UPDATE visit SET counter = counter + 1 WHERE id = 1", mode="script")


for name, retention in {"control: retention 15m": "15m", "retention 0s": "0s"}.items():
    cluster = TunedCluster(f'retention = "{retention}"')
    client = cluster.create_client()
    with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript(build_visits(8000))
    client.import_file(path, "jobs")
    writer, scanner = (client.open_replica("jobs", cluster.create_path()) for _ in range(2))
    writer.sync()
    scanner.sync()
    future = start_call(commit_until, writer, stop_event := threading.Event())
    errors = [capture_error(scanner.execute, SCAN_SQL, mode="script")[1] for _ in range(5)]
    stop_event.set()
    future.result()
    errors = [it for it in errors if it and it.kind not in ("Unavailable", "Overloaded")]
    check_result(name, not errors, f"{len(errors)} of 5 fail: {errors[:1]}")
exit_with_status()
