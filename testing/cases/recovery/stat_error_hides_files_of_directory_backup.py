"""Input: a backup is a directory, and `statx` of one of its files fails with EIO, as on a failing disk or
a network file system. The file is intact. It is a point's marker during `backup restore`, and a point's
marker or a hold during `backup run`, where the call fails only once.
Expected: (BK3, BK4, BK7) the command fails or retries. It uses no older point, and deletes nothing that
is retained or held.
Fault: the listing omits the file without an error. The restore exits with 0 and lacks the commits of the
newest point. The expiry deletes a retained point for good, or the objects that a restored cluster holds.
Requires cc.
"""

import os
import shutil

from support import (
    Cluster,
    check_result,
    compile_library,
    describe_exit,
    exit_with_status,
    run_lazypage,
)
from support.backup import run_backup

# With $FAILS_ONCE, only the first call after the process has added its point fails.
SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_added_point, has_failed;
int linkat(int from_fd, const char *from, int to_fd, const char *to, int flags) {
  has_added_point |= strstr(to, ".complete") != 0;
  return syscall(SYS_linkat, from_fd, from, to_fd, to, flags);
}
int statx(int fd, const char *path, int flags, unsigned mask, void *status) {
  int is_armed = !getenv("FAILS_ONCE") || (has_added_point && !has_failed);
  if (is_armed && path && *path && !strcmp(path, getenv("FAILING_PATH")))
    return has_failed = 1, errno = EIO, -1;
  return syscall(SYS_statx, fd, path, flags, mask, status);
}
"""
library_path = compile_library(SHIM)


def run_with_stat_error(failing_path, *arguments, **variables):
    environment = {"LD_PRELOAD": library_path, "FAILING_PATH": str(failing_path), **variables}
    return run_lazypage("backup", *arguments, environment=environment)


def list_markers(directory):
    return sorted((directory / "points").glob("*.complete"))


def list_objects(directory):
    return {path for path in (directory / "objects").rglob("*") if path.is_file()}


def copy_backup():
    return shutil.copytree(original_directory, primary.create_path())


primary = Cluster("--shards", 1)
primary_config = os.environ["LAZYPAGE_CONFIG"]
volume = primary.create_volume("CREATE TABLE job(name)")
original_directory = primary.create_path()
for name in ("first", "second"):
    primary.client.execute_remote(volume, "INSERT INTO job VALUES (?)", [name])
    assert run_backup(original_directory).returncode == 0

held_directories = {}
for label, has_fault in (("control", False), ("EIO", True)):
    directory = copy_backup()
    oldest_marker = list_markers(directory)[0]
    flags = ("--once", "--target", directory.as_uri(), "--config", primary_config)
    result = run_with_stat_error(oldest_marker if has_fault else "", "run", *flags, FAILS_ONCE="1")
    check_result(
        f"{label}: `backup run` keeps a point that is seconds old",
        oldest_marker.with_suffix("").exists(),
        f"{describe_exit(result)}, record exists: {oldest_marker.with_suffix('').exists()}",
    )

    held_directories[label] = directory = copy_backup()
    standby = Cluster("--shards", 1)
    flags = ("--source", directory.as_uri(), "--old-cluster-is-stopped", "--verify")
    result = run_with_stat_error(
        list_markers(directory)[-1] if has_fault else "", "restore", *flags
    )
    rows = (
        None if result.returncode else standby.read_committed_rows(volume, "SELECT name FROM job")
    )
    check_result(
        f"{label}: `backup restore` uses the newest point",
        rows == [("first",), ("second",)] or (has_fault and result.returncode),
        f"exit {result.returncode}, rows {rows}",
    )
    if result.returncode:
        # The last check needs a hold.
        run_lazypage("backup", "restore", *flags, check=True)
    standby.run_command("down")

# The restores were drills. The primary continues, and no later point needs the volume's objects.
os.environ["LAZYPAGE_CONFIG"] = primary_config
run_lazypage("volume", "delete", volume, "--purge", check=True)
run_lazypage("gc", primary.create_volume("CREATE TABLE job(name)"), check=True)
for label, directory in held_directories.items():
    hold_paths = list((directory / "holds").glob("*"))
    assert hold_paths
    for hold_path in hold_paths:
        earlier_objects = list_objects(directory)
        flags = ("--once", "--retention=0s", "--target", directory.as_uri())
        result = run_with_stat_error(
            hold_path if label == "EIO" else "", "run", *flags, FAILS_ONCE="1"
        )
        kept_count = len(earlier_objects & list_objects(directory))
        check_result(
            f"{label}: `backup run` keeps the objects of a hold",
            kept_count > 0,
            f"exit {result.returncode}, {kept_count} of {len(earlier_objects)} objects remain",
        )
exit_with_status()
