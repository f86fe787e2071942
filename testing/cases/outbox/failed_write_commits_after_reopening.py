"""Input: an fsync of a replica's `state` file fails with EIO, and the file system then refuses changes, as
ext4 does with `errors=remount-ro`. So `lazypage sql --offline` fails with `Io`, and its write is not queued.
After the repair of the disk, the application submits that increment again, and syncs.
Expected: (C2, RS11) the increment is applied once, or the error says that the write may be queued.
Fault: the failed record stays in the journal. The next opening loads it, and both writes commit.
Requires cc.
"""

import json

from support import Cluster, check_result, compile_library, exit_with_status

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_written, has_failed;
static int is_state_file(int fd) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  return readlink(link, path, 4000) > 0 && strstr(path, "/state.");
}
static int is_read_only(void) { return has_failed && getenv("REMOUNTS_READ_ONLY"); }
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
  if (is_read_only()) return errno = EROFS, -1;
  has_written |= is_state_file(fd) && memmem(bytes, count, "visits + 1", 10);
  return syscall(SYS_pwrite64, fd, bytes, count, offset);
}
int ftruncate64(int fd, off64_t length) {
  return is_read_only() ? (errno = EROFS, -1) : syscall(SYS_ftruncate, fd, length);
}
int fdatasync(int fd) {
  if (has_written && !has_failed && is_state_file(fd)) return has_failed = 1, errno = EIO, -1;
  return syscall(SYS_fdatasync, fd);
}
"""
SETUP_SQL = "CREATE TABLE job(visits INTEGER); INSERT INTO job VALUES (0)"
INCREMENT_SQL = "UPDATE job SET visits = visits + 1"
cluster, library_path = Cluster(), compile_library(SHIM)
for name, variables in (
    ("control: only the fsync fails", {}),
    ("the file system becomes read-only", {"REMOUNTS_READ_ONLY": "1"}),
):
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    cluster.run_sql(volume, directory, "SELECT * FROM job", check=True)
    environment = {"LD_PRELOAD": library_path, **variables}
    result = cluster.run_sql(
        volume, directory, INCREMENT_SQL, "--offline", "--json", environment=environment
    )
    error = json.loads(result.stdout or result.stderr)
    assert error["error"] == "Io", error
    if not error.get("is_queued"):
        cluster.run_sql(volume, directory, INCREMENT_SQL, "--offline", check=True)
    with cluster.client.open_replica(volume, directory) as replica:
        replica.sync()
    rows = cluster.read_committed_rows(volume, "SELECT visits FROM job")
    is_correct = rows == [(1,)] or (error.get("is_queued") and rows == [(0,)])
    check_result(name, is_correct, f"visits {rows}, error fields {sorted(error)}")
exit_with_status()
