"""Input: threads of a server commit, while its main thread starts `multiprocessing` children with
`fork`. Each child creates its own connection, as docs/reference/python.md demands, and commits.
In the control, those threads have ended before the first fork.
Expected (PY10, PY14): each child commits, or fails within its timeout.
Fault: about one child in 500 waited for ever in a native call, and ignored its timeout (K881).
"""

import multiprocessing
import threading
import time
from contextlib import closing, suppress
from multiprocessing.connection import wait

import lazypage
from support import Cluster, check_result, exit_with_status

CALL_TIMEOUT_S, EXIT_TIMEOUT_S, MAX_FORKING_S = 3, 30, 60
THREAD_COUNT, CONCURRENT_CHILD_COUNT = 6, 3
cluster = Cluster()
volume, root = cluster.create_volume("CREATE TABLE log(value)"), cluster.create_path()
context = multiprocessing.get_context("fork")


def commit_row() -> None:
    with (
        suppress(lazypage.Error),
        closing(
            lazypage.connect(
                volume, replica_root=root, mode="checked", auto_sync=True, timeout=CALL_TIMEOUT_S
            )
        ) as connection,
        connection,
    ):
        connection.execute("INSERT INTO log VALUES (1)")


def commit_rows(stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        commit_row()


def check_children(name: str, max_child_count: int, has_running_threads: bool) -> None:
    stop_event = threading.Event()
    threads = [threading.Thread(target=commit_rows, args=[stop_event]) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    commit_row()
    if not has_running_threads:
        stop_event.set()
        for thread in threads:
            thread.join()
    child_count, is_hung, end_time = 0, False, time.monotonic() + MAX_FORKING_S
    while child_count < max_child_count and not is_hung and time.monotonic() < end_time:
        children = [context.Process(target=commit_row) for _ in range(CONCURRENT_CHILD_COUNT)]
        for child in children:
            child.start()
        child_count += len(children)
        deadline = time.monotonic() + EXIT_TIMEOUT_S
        for child in children:
            is_hung |= not wait([child.sentinel], max(0, deadline - time.monotonic()))
            child.kill()
            child.join()
    stop_event.set()
    check_result(name, not is_hung, f"is_hung={is_hung} after {child_count} children")


check_children("control: no running thread", 900, has_running_threads=False)
check_children("threads that commit", 3000, has_running_threads=True)
exit_with_status()
