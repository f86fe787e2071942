"""Input: a script of under 30 KB binds one value, and then binds that value to many names.
Expected: LimitExceeded before it uses much more than 128 MiB, the limit of one script (R3, R4).
bb9feb3: all copies are made before the limit is checked. A worker, which is budgeted at 192 MiB, reaches
about 1 GB. The amount is the value's size times the number of names, up to 16 MiB times 2,000.
"""

import contextlib
import re
from pathlib import Path

from lazypage import Statement
from support import Cluster, capture_error, check_result, exit_with_status, read_process_tree
from support.sql import create_client

MAX_PEAK_MIB = 400
VALUE_BYTES = 500_000


def read_peak_mib():
    """Returns the largest peak resident size of any node or worker."""
    peaks = []
    for node_pid in cluster.get_node_pids().values():
        for pid in read_process_tree(node_pid):
            with contextlib.suppress(OSError):
                peaks += re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return max(map(int, peaks)) // 1024


cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE item(value);")
replica = cluster.open_replica(volume, create_client(volume, "submit"))
for prefix, name_count in (("control: ", 100), ("", 2000)):
    names = [f"name{index}" for index in range(name_count)]
    statements = [
        Statement(f"SELECT zeroblob({VALUE_BYTES})", bind=["x"]),
        Statement("SELECT " + ", ".join([":x"] * name_count), bind=names),
        Statement("INSERT INTO item VALUES (1)"),
    ]
    _, error = capture_error(replica.execute, statements, mode="script")
    peak_mib = read_peak_mib()
    is_correct = peak_mib < MAX_PEAK_MIB and (not error or name_count == 2000)
    check_result(f"{prefix}{name_count} names", is_correct, f"peak {peak_mib} MiB, {error!r}")
exit_with_status()
