"""Input: a replica has a queued photo, and then a small write to another table. The first sector of its file
`index.*`, `outbox` or `spill` becomes unreadable: each read of it fails with EIO, until it is truncated.
Expected: (RS12) as with wrong bytes in that sector, the cache starts empty, or the photo is reported as
refused. The other write commits.
Fault: with `index.*`, the replica never opens. With `outbox` or `spill`, every sync fails with `Io` and
names no write, so no later write is uploaded.
Requires cc.
"""

import os

from support import (
    Cluster,
    check_result,
    compile_library,
    describe_exit,
    exit_with_status,
    run_lazypage,
)

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_freed;
static int has_sector(int fd) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  return !is_freed && readlink(link, path, 4000) > 0 && !strcmp(path, getenv("DAMAGED_PATH"));
}
ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
  if (offset < 512 && count > 0 && has_sector(fd)) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, bytes, count, offset);
}
int ftruncate64(int fd, off64_t length) {
  is_freed |= length == 0 && has_sector(fd);
  return syscall(SYS_ftruncate, fd, length);
}
"""
SETUP_SQL = "CREATE TABLE photo(content); CREATE TABLE job(visits); INSERT INTO job VALUES (0)"
cluster, library_path = Cluster(), compile_library(SHIM)

for pattern, mode, photo_bytes in (
    ("index.*", "checked", 50_000),
    ("outbox", "checked", 50_000),
    ("spill", "strict", 6_000_000),
):
    for is_unreadable in (False, True):
        volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
        with cluster.client.open_replica(volume, directory) as replica:
            replica.sync()
            replica.download_volume()
            replica.set_offline(True)
            replica.execute("INSERT INTO photo VALUES (?)", [os.urandom(photo_bytes)], mode=mode)
            replica.execute("UPDATE job SET visits = visits + 1")
        path = max(directory.glob(pattern), key=lambda path: path.stat().st_size)
        assert path.stat().st_size > 0, path
        environment = {"LD_PRELOAD": library_path, "DAMAGED_PATH": str(path)}
        if not is_unreadable:
            environment = {}
            with path.open("r+b") as file:
                file.write(b"U" * 512)
        for _ in range(4):
            result = run_lazypage("sync", volume, "--replica", directory, environment=environment)
        rows = cluster.read_committed_rows(volume, "SELECT visits FROM job")
        check_result(
            f"an unreadable sector in {pattern}"
            if is_unreadable
            else f"control: wrong bytes in {pattern}",
            rows == [(1,)],
            f"visits {rows}, last sync: {describe_exit(result)}",
        )
exit_with_status()
