"""R7 on the default path, where a node reads its machine's store from the files. Requires cc.
Input: a shim makes each read of an object file miss the page cache, and then wait while a flag file
exists. One write needs a page that is in no cache of the node. Another needs only cached pages.
Expected: the second commits while the first waits for the disk.
"""

import re
import tempfile
from pathlib import Path

from support import (
    build_series,
    capture_error,
    check_result,
    compile_library,
    exit_with_status,
    start_call,
    wait_until,
)
from support.storage import TunedCluster

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The read from the page cache does not pass through the C library. */
__attribute__((constructor)) static void fail_cached_reads(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter});
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/objects/"))
        while (!access("FLAG_DIRECTORY/stalled", F_OK)) {
            mkdir("FLAG_DIRECTORY/waiting", 0700);
            usleep(10000);
        }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
"""
INCREMENT_SQL = "UPDATE job SET visits = visits + 1 WHERE id = ?"

flag_directory = Path(tempfile.mkdtemp())
library = compile_library(SHIM_SOURCE.replace("FLAG_DIRECTORY", str(flag_directory)))
cluster = TunedCluster("disk_cache_bytes = 0", machine_count=1, environment={"LD_PRELOAD": library})
cluster.get_json("volume", "create", "jobs")
sql = f"""CREATE TABLE job(id INTEGER PRIMARY KEY, visits, detail);
    {build_series(20_000)} INSERT INTO job SELECT NULL, 0, randomblob(1000) FROM series"""
cluster.get_json("sql", "jobs", sql, "--replica", cluster.create_path())
cluster.get_json("gc", "jobs")
client = cluster.create_client(timeout=60)
cold_device, warm_device = (client.open_replica("jobs", cluster.create_path()) for _ in range(2))
cold_device.sync()
cold_device.query("SELECT * FROM job WHERE id = 10000")
cluster.restart_machines(1)
warm_device.sync()
for _ in range(2):
    warm_device.execute(INCREMENT_SQL, (1,), mode="script")


def count_warm_ups() -> int:
    metrics = cluster.read_monitoring(1, "/metrics")[1]
    return sum(map(int, re.findall(r"(?m)^lazypage_executor_warm_ups_total (\d+)", metrics)))


initial_count = count_warm_ups()
(flag_directory / "stalled").touch()
cold_write = start_call(cold_device.execute, INCREMENT_SQL, (10_000,), mode="script")
is_waiting = wait_until((flag_directory / "waiting").exists, timeout=60) and wait_until(
    lambda: count_warm_ups() > initial_count, timeout=60
)
check_result("control: a read waits for the disk", is_waiting, is_waiting)
result, error = capture_error(warm_device.execute, INCREMENT_SQL, (1,), mode="script")
check_result("the other write commits meanwhile", not error and not cold_write.done(), error)
(flag_directory / "stalled").unlink()
cold_result, error = cold_write.result()
check_result("the first write follows", result and cold_result.lsn == result.lsn + 1, error)
exit_with_status()
