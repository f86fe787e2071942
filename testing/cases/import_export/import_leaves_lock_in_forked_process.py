"""Input: an application imports a SQLite file while it has a connection to it, and closes that
connection. It starts a `multiprocessing` worker (fork), which never uses the file, and imports
another file. Then it writes to the first file.
Expected: the write succeeds, because an import only reads its source (O19), and both have returned.
Fault: "database is locked" for every writer until the worker exits. try_lock_unused_file in
client/src/admin/sqlite_file/locks.rs takes an open file description lock, and relies on `close`
to release it. The worker has inherited that description.
"""

import multiprocessing
import sqlite3
import time

from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster()


def check_write(label: str, has_worker: bool) -> None:
    worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=(60,))
    paths = [cluster.create_path() for _ in range(2)]
    for path in paths:
        connection = sqlite3.connect(path)
        connection.executescript("CREATE TABLE job(status)")
        cluster.client.import_file(path, path.name)
        connection.close()
        if has_worker and path == paths[0]:
            worker.start()
    connection = sqlite3.connect(paths[0], timeout=2, isolation_level=None)
    _, error = capture_error(connection.execute, "INSERT INTO job VALUES (1)")
    check_result(label, not error, error)
    if has_worker:
        worker.kill()
        worker.join()
        _, error = capture_error(connection.execute, "INSERT INTO job VALUES (1)")
        check_result("control: after the exit of the worker", not error, error)
    connection.close()


check_write("control: without a worker", False)
check_write("with a worker", True)
exit_with_status()
