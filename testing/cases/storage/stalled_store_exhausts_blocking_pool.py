"""Input: a machine runs a node and a store. The store's fsyncs stall, and the operator removes it. The node's disk is healthy.
Expected (P5.2, O7): the node keeps committing large writes, which need a blocking thread.
Fault (K785): each gossip blocks one more thread behind the save of the membership, until the shared pool has none left.
"""

import os
import subprocess
import time
from http.client import HTTPException

import lazypage
from support import (
    check_result,
    cleanup_stack,
    compile_library,
    exit_with_status,
    wait_until,
)
from support.deployment import Deployment
from support.http_api import HttpClient

# While the file $STALL_PATH exists, the fsyncs of store4 block.
STALL_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_while_stalled(int fd) {
    char link[40], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 511) > 0 && strstr(path, "/data/store4"))
        while (access(getenv("STALL_PATH"), F_OK) == 0) usleep(200000);
}
int fsync(int fd) { wait_while_stalled(fd); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { wait_while_stalled(fd); return syscall(SYS_fdatasync, fd); }
"""
# With the fault, the pool is full after about 12 s. A slower machine can only hide the fault.
STALL_DURATION_S = 30
# Parsing a body above 64 KiB takes a thread of the pool.
LARGE_SQL = f"REPLACE INTO photo VALUES (1, randomblob(400000)) /* {'x' * 100_000} */"

# The pool grows with the number of cores, and gossip ends when the store is removed.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-8:])
cluster = Deployment(machine_count=4)
stall_path = cluster.directory / "stall"
os.environ.update(LD_PRELOAD=compile_library(STALL_SOURCE), STALL_PATH=str(stall_path))
assert cluster.start_machines("--bootstrap", timeout=90), "the cluster is not ready"
del os.environ["LD_PRELOAD"]
client = lazypage.Client(timeout=60)
client.create_volume("photos")
client.execute_remote("photos", "CREATE TABLE photo(id INTEGER PRIMARY KEY, body)")


def commit_large_write() -> bool:
    """Returns whether node 4 has committed the write."""
    try:
        return HttpClient(3, timeout=30).post_script("photos", "execute", LARGE_SQL).status == 200
    except (OSError, HTTPException):
        return False


assert wait_until(commit_large_write, 60), "the write fails without a stall"
stall_path.touch()
removal = subprocess.Popen([cluster.executable, "cluster", "remove", "store4"])
cleanup_stack.callback(removal.kill)
time.sleep(STALL_DURATION_S)
is_committed = wait_until(commit_large_write, 60)
thread_count = len(os.listdir(f"/proc/{cluster.processes[4].pid}/task"))
check_result("a write during the stall", is_committed, f"machine 4 has {thread_count} threads")
exit_with_status()
