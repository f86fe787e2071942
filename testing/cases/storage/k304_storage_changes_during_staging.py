"""Input: a script stages 6 MB of pages. With its first large put, S3 becomes slow, or refuses all puts.
Expected: on slow storage the script commits. In the outage it releases its volume's turn (S1, R6).
"""

import threading
import time

import lazypage
from support import S3Handler, capture_error, check_result, exit_with_status, start_call
from support.consensus import ServeCluster

LARGE_INSERT = "INSERT INTO job VALUES (randomblob(6000000))"
is_slow, outage, build_reply = True, threading.Event(), S3Handler.build_reply


def handle_put(handler: S3Handler) -> None:
    if int(handler.headers["Content-Length"]) > 1_000_000:
        if is_slow:
            time.sleep(12)
        else:
            outage.set()
    handler.handle_request()


def build_faulty_reply(handler: S3Handler, body: bytes) -> object:
    if handler.command == "PUT" and outage.is_set():
        return 503, b"<Error><Code>SlowDown</Code></Error>", {}
    return build_reply(handler, body)


def open_replica() -> lazypage.Replica:
    replica = lazypage.Client(cluster.client_path, timeout=120).open_replica(
        volume, cluster.create_path()
    )
    replica.sync()
    return replica


cluster = ServeCluster(shard_count=1)
cluster.bootstrap_machines()
(volume,) = cluster.create_volumes(1)
sender = open_replica()
writer = lazypage.Client(cluster.client_path).open_replica(volume, cluster.create_path())
writer.sync_and_query("SELECT * FROM job")
S3Handler.build_reply, S3Handler.do_PUT = build_faulty_reply, handle_put
_, error = capture_error(sender.execute, LARGE_INSERT, mode="script")
check_result("the script commits on slow storage", not error, error)

is_slow = False
start_call(sender.execute, LARGE_INSERT, mode="script")
assert outage.wait(60)
_, error = capture_error(writer.execute, "INSERT INTO job VALUES ('note')", mode="script")
check_result("a small write commits in the outage", not error, error)
exit_with_status()
