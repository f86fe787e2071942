"""Input: four machines with stores. The file system of store 1 fails, so that opening any of its object files returns EIO
(an LD_PRELOAD shim; it needs `cc`). The store's process keeps running, and its scrub runs many times.
Expected: the copies are rebuilt on the fourth store (S11, S12), or at least `cluster status` reports them.
bb9feb3: neither happens. A failed read marks a copy as corrupt, but a failed open does so only for ENOENT. The store keeps
telling the others that its copies are present, and the status shows no corrupt or unconfirmed object and no fault.
"""

import collections
import os
import tempfile
import time
from pathlib import Path

from support import check_result, compile_library, exit_with_status, wait_until
from support.storage import TunedCluster

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* While the file $FAULT_PATH exists, opening an object file of store 1 fails with $FAULT_ERRNO. */
int open64(const char *path, int flags, int mode) {
    if (strstr(path, "/store1/objects/") && !access(getenv("FAULT_PATH"), F_OK))
        return errno = atoi(getenv("FAULT_ERRNO")), -1;
    return syscall(SYS_openat, -100 /* AT_FDCWD */, path, flags, mode);
}
"""


def run_scenario(name, error_number):
    fault_path = Path(tempfile.mkdtemp()) / "fault"
    environment = {
        "LD_PRELOAD": compile_library(SHIM_SOURCE),
        "FAULT_PATH": fault_path,
        "FAULT_ERRNO": str(error_number),
    }
    tuning = '[store_tuning]\ndead_timeout = "3s"\nscrub_interval = "1s"'
    cluster = TunedCluster(tuning, shard_count=4, machine_count=4, environment=environment)
    for volume in (f"jobs{number}" for number in range(8)):
        cluster.get_json("volume", "create", volume)
        cluster.commit_pages(volume, 0, {0: os.urandom(4096)})
    time.sleep(12)  # The shards flush, write checkpoints and become idle.
    fault_path.touch()

    def describe_state():
        copy_counts = collections.Counter(
            name for it in (2, 3, 4) for name in cluster.list_store_files(it)
        )
        status = cluster.get_json("cluster", "status")
        stores = [store.get("status", store) or {} for store in status["stores"]]
        keys = ("corrupt_object_count", "unconfirmed_object_count")
        return {
            "objects with two readable copies": sum(count < 3 for count in copy_counts.values()),
            "reported": sum(store.get(key, 1) or 0 for store in stores for key in keys)
            + len(status.get("storage_faults", ())),
        }

    def is_handled():
        time.sleep(1)
        missing_count, reported_count = describe_state().values()
        return missing_count == 0 or reported_count > 0

    check_result(
        f"{name}: the copies are rebuilt or reported", wait_until(is_handled, 25), describe_state()
    )
    cluster.stop_machines(*cluster.machine_ids)


run_scenario("control: ENOENT", 2)
run_scenario("EIO", 5)
exit_with_status()
