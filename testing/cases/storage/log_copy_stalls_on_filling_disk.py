"""K937.
Input: three machines whose disks are tmpfs mounts of 200 MiB. Each log has 20 MiB of dropped and 4 MiB of live
entries. Another program fills the disks. It takes the last 12 MiB after the log has planned to copy its live entries
to a new segment, and before it writes them. A slow fsync of the directory (LD_PRELOAD) makes that order certain;
without it, 4 of 9 nodes met it. Needs `cc`.
Expected (operations.md, "Full disks"): writes are refused, and reads and a purge still work.
Fault: the optional copy exceeds `log/reserve`, is queued without its space, and blocks every later frame. With the argument
`control`, the last 12 MiB are taken after the copy.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", *sys.argv])

import lazypage
from support import (
    capture_error,
    check_result,
    cleanup_stack,
    compile_library,
    describe_exit,
    exit_with_status,
    wait_until,
)
from support.deployment import Deployment

SLOW_FSYNC_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    while (access(getenv("FSYNC_STALL_PATH"), F_OK) == 0) usleep(20000);
    return syscall(SYS_fsync, fd);
}
"""


def fill_disks(remaining_bytes: int) -> None:
    for disk in disks:
        with (disk / "other").open("ab", buffering=0) as file, contextlib.suppress(OSError):
            while shutil.disk_usage(disk).free > remaining_bytes:
                file.write(bytes(1 << 20))


def list_segments() -> list[set[Path]]:
    return [set(disk.glob("node/log/*.wal")) for disk in disks]


deployment = Deployment(shard_count=1)
(deployment.directory / "data").mkdir()
disks = [deployment.directory / f"disk{machine_id}" for machine_id in deployment.base_ports]
for machine_id, disk in enumerate(disks, 1):
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk], check=True)
    cleanup_stack.callback(subprocess.run, ["umount", "--lazy", "--quiet", disk])
    for role in ("node", "store"):
        (disk / role).mkdir()
        (deployment.directory / f"data/{role}{machine_id}").symlink_to(disk / role)
stall_path = deployment.directory / "stall"
os.environ.update(LD_PRELOAD=compile_library(SLOW_FSYNC_SOURCE), FSYNC_STALL_PATH=str(stall_path))
assert deployment.start_machines("--bootstrap")
client = lazypage.Client()
for volume, row_count in (("archive", 20), ("jobs", 4)):
    client.create_volume(volume)
    client.execute_remote(volume, "CREATE TABLE photo(body)")
    for _ in range(row_count):
        client.execute_remote(volume, "INSERT INTO photo VALUES (randomblob(1 << 20))")
    if volume == "archive":
        deployment.run_client("gc", volume, check=True)

old_segments = list_segments()
stall_path.touch()
fill_disks(12 << 20)
wait_until(
    lambda: all(new - old for new, old in zip(list_segments(), old_segments, strict=True)), 4
)
if "control" in sys.argv:
    stall_path.unlink()
    time.sleep(3)
fill_disks(0)
stall_path.unlink(missing_ok=True)
time.sleep(20)
paths = deployment.directory.glob("machine*.log")
stalled_count = sum("the disk is full" in path.read_text() for path in paths)
_, error = capture_error(client.query_remote, "jobs", "SELECT count(*) FROM photo")
check_result("a read succeeds", not error, f"{error}, {stalled_count} logs wait for space")
result = deployment.run_client("volume", "delete", "archive", "--purge", "--timeout=20s")
check_result("a purge succeeds", result.returncode == 0, describe_exit(result))
deployment.kill_machines()
exit_with_status()
