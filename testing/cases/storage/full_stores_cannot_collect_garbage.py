"""Input: three stores whose disks hold 40 MiB each (an LD_PRELOAD shim returns ENOSPC above that; it needs `cc`).
Volume `archive` takes 30 MiB. Commits to volume `jobs` fill the rest. The operator runs `volume delete archive --purge`.
Expected: the objects of `archive` are deleted (O24, O27), and commits to `jobs` continue.
bb9feb3: nothing is ever deleted, and the shard stays `Overloaded`, also after a restart. A sweep needs a checkpoint, and
a checkpoint first flushes all tails, which do not fit.
"""

import os
import time

from support import check_result, compile_library, describe_exit, exit_with_status, wait_until
from support.storage import TunedCluster

MIB = 1 << 20
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Fails a write to a file in a directory `objects` if its files would exceed 40 MiB. */
ssize_t write(int descriptor, const void *buffer, size_t length) {
    char link[64], path[4096] = {0}, *name;
    struct stat status;
    if (!fstat(descriptor, &status) && S_ISREG(status.st_mode)) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        if (readlink(link, path, sizeof path - 1) > 0 && (name = strstr(path, "/objects/"))) {
            name[strlen("/objects")] = 0;
            size_t byte_count = length;
            DIR *directory = opendir(path);
            for (struct dirent *entry; (entry = readdir(directory));)
                if (!fstatat(dirfd(directory), entry->d_name, &status, 0)) byte_count += status.st_size;
            closedir(directory);
            if (byte_count > 40 << 20) return errno = ENOSPC, -1;
        }
    }
    return syscall(SYS_write, descriptor, buffer, length);
}
"""


def run_scenario(name, commit_count):
    environment = {"LD_PRELOAD": compile_library(SHIM_SOURCE)}
    cluster = TunedCluster(f"max_backlog_bytes = {12 * MIB}", environment=environment)

    def commit_one_mib(volume):
        lsn = cluster.get_json("volume", "info", volume)["lsn"]
        pages = {16 * lsn + offset: os.urandom(65536) for offset in range(16)}
        return cluster.commit_pages(volume, lsn, pages, "--timeout=5s")

    def count_stored_mib():
        paths = cluster.list_store_files(1).values()
        return sum(path.stat().st_size for path in paths if path.exists()) // MIB

    for volume in ("archive", "jobs"):
        cluster.get_json("volume", "create", volume, "--page-size=65536")
    assert all(commit_one_mib("archive").returncode == 0 for _ in range(30))
    cluster.get_json("gc", "archive")
    all(commit_one_mib("jobs").returncode == 0 for _ in range(commit_count))
    time.sleep(4)

    cluster.get_json("volume", "delete", "archive", "--purge")
    cluster.run_client("gc", "jobs", "--timeout=5s", time_limit=10)
    is_freed = wait_until(lambda: time.sleep(0.5) or count_stored_mib() < 28, timeout=40)
    check_result(
        f"{name}: the purge frees space", is_freed, f"store 1 holds {count_stored_mib()} MiB"
    )
    result = commit_one_mib("jobs")
    check_result(f"{name}: commits continue", result.returncode == 0, describe_exit(result))
    cluster.stop_machines(*cluster.machine_ids)


run_scenario("control: the commits fit", commit_count=3)
run_scenario("the commits do not fit", commit_count=24)
exit_with_status()
