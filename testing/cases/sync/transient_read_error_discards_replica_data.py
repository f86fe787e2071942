"""Input: a replica has a pinned table and a queued photo. During one offline command, the reads of one of its
files fail with EIO for 200 ms. No stored byte changes. The device then reads offline, and syncs.
Expected (RS11, "Nothing durable is lost"): that command may fail. Later ones read the pinned rows, and the
photo commits, as in release 0.4.0.
Fault: three reads without a delay count as permanent damage. The pinned pages are discarded, or the photo
is refused as `Corrupt`.
Requires cc.
"""

import os

from support import Cluster, capture_error, check_result, compile_library, exit_with_status

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static double start_time;
static int is_failing(int fd) {
  char link[64], path[4096] = {0};
  struct timespec now;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4000) <= 0 || !strstr(path, getenv("FAILING_PATH"))) return 0;
  clock_gettime(CLOCK_MONOTONIC, &now);
  double time = now.tv_sec + now.tv_nsec / 1e9;
  if (!start_time) start_time = time;
  return time - start_time < 0.2;
}
ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
  return is_failing(fd) ? (errno = EIO, -1) : syscall(SYS_pread64, fd, bytes, count, offset);
}
"""
SETUP_SQL = "CREATE TABLE photo(content); CREATE TABLE job(title); INSERT INTO job VALUES ('pump')"
cluster, library_path = Cluster(), compile_library(SHIM)

for name, file_name in (
    ("control: no read fails", "absent"),
    ("reads of index.* fail", "index"),
    ("reads of pages fail", "pages"),
    ("reads of outbox fail", "outbox"),
):
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    with cluster.client.open_replica(volume, directory) as replica:
        replica.sync()
        replica.pin_query("jobs", "SELECT * FROM job")
        replica.download_volume()
        replica.set_offline(True)
        replica.execute("INSERT INTO photo VALUES (?)", [os.urandom(50_000)])
    environment = {"LD_PRELOAD": library_path, "FAILING_PATH": str(directory / file_name)}
    cluster.run_sql(volume, directory, "SELECT * FROM job", "--offline", environment=environment)
    with cluster.client.open_replica(volume, directory) as replica:
        replica.set_offline(True)
        result, error = capture_error(replica.query, "SELECT title FROM job")
        replica.set_offline(False)
        replica.sync()
        refusals = [str(write.error) for write in replica.list_outbox()]
    photo_count = len(cluster.read_committed_rows(volume, "SELECT 1 FROM photo"))
    check_result(
        name,
        error is None and photo_count == 1,
        f"offline read {error or result.rows}, {photo_count} committed photos, refusals {refusals}",
    )
exit_with_status()
