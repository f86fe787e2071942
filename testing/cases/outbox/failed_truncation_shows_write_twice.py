"""Input: a device uploads queued increments. During that sync, the replica's journal writes a checkpoint,
and the truncation of its previous file fails once. A full copy-on-write file system does that with
ENOSPC. The sync succeeds. The device reopens the replica, and reads offline.
Expected: (RS11, P9) the read shows each increment once, and the outbox is empty.
Fault: the outcome that caused the checkpoint is never stored, but the later move is. The committed write is
queued again on a snapshot that includes it, so the read shows it twice.
Requires cc.
"""

from support import Cluster, check_result, compile_library, exit_with_status, run_lazypage

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_failed;
int ftruncate64(int fd, off64_t length) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  int is_journal = readlink(link, path, 4000) > 0 && strstr(path, "/state.");
  if (is_journal && !has_failed && length == 0 && lseek(fd, 0, SEEK_END) > 0)
    return has_failed = 1, errno = ENOSPC, -1;
  return syscall(SYS_ftruncate, fd, length);
}
"""
# The journal reaches its size limit at another record for each of these.
WRITE_COUNTS = range(10, 45)
cluster, library_path = Cluster(), compile_library(SHIM)


def read_after_sync(write_count, environment):
    """Returns the value that an offline read shows, or None if the sync has reported the error."""
    volume = cluster.create_volume("CREATE TABLE job(visits); INSERT INTO job VALUES (0)")
    directory = cluster.create_path()
    with cluster.client.open_replica(volume, directory) as replica:
        replica.query("SELECT visits FROM job")
        for _ in range(write_count):
            replica.queue_script("UPDATE job SET visits = visits + 1", mode="script")
    if run_lazypage("sync", volume, "--replica", directory, environment=environment).returncode:
        return None
    assert cluster.read_committed_rows(volume, "SELECT visits FROM job") == [(write_count,)]
    with cluster.client.open_replica(volume, directory) as replica:
        replica.set_offline(True)
        return replica.query("SELECT visits FROM job").rows[0][0]


for name, environment in (
    ("control: no truncation fails", {}),
    ("one truncation fails", {"LD_PRELOAD": library_path}),
):
    values = {count: read_after_sync(count, environment) for count in WRITE_COUNTS}
    wrong_values = {count: value for count, value in values.items() if value not in (count, None)}
    has_read = any(values.values())
    check_result(
        name, has_read and not wrong_values, f"wrong values by write count: {wrong_values}"
    )
exit_with_status()
