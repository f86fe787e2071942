"""K14. Input: one thread imports a file repeatedly, in a process with many descriptors. Another
repeatedly opens that file with module sqlite3, and takes its write lock.
Expected: (O19) the lock is held until its connection releases it.
Fault: a connection that opens after the import has listed the process's descriptors loses its lock.
"""

import contextlib
import os
import random
import resource
import sqlite3
import time
from pathlib import Path

from support import Cluster, check_result, exit_with_status, start_call

cluster = Cluster("--shards", 1)
path = cluster.create_path()
with contextlib.closing(sqlite3.connect(path)) as connection:
    connection.executescript("CREATE TABLE job(status)")
cluster.client.import_file(path, "first")
resource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))
descriptors = [os.open(os.devnull, os.O_RDONLY) for _ in range(3500)]
for descriptor in descriptors[:100]:
    os.close(descriptor)


def import_repeatedly() -> None:
    for index in range(100):
        cluster.client.import_file(path, f"copy{index}")


def has_write_lock() -> bool:
    expected = f":{path.stat().st_ino} "
    # The kernel lists the locks of a descriptor at once, unlike those in /proc/locks.
    for descriptor in range(descriptors[100]):
        with contextlib.suppress(OSError):
            lines = Path(f"/proc/self/fdinfo/{descriptor}").read_text().splitlines()
            if any("WRITE" in line and expected in line for line in lines):
                return True
    return False


for name, call in (("control: no import", lambda: time.sleep(1)), ("imports", import_repeatedly)):
    imports, lost_count = start_call(call), 0
    while not imports.done():
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
            connection.execute("BEGIN IMMEDIATE")
            time.sleep(0.01)
            lost_count += not has_write_lock()
        time.sleep(random.uniform(0, 0.02))
    check_result(f"control: errors, {name}", not imports.result()[1], imports.result()[1])
    check_result(f"{name}: lost locks", lost_count == 0, lost_count)
exit_with_status()
