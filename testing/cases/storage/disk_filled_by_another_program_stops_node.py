"""Input: three machines with the default layout, whose disks are tmpfs mounts of 200 MiB in a private mount
namespace. Another program takes every free byte, first of the leader's disk, and then of all three.
Expected (operations.md, "Full disks"): no server exits, and one starts on the full disk. With one full disk the
shard commits on the two others. With three, it refuses writes, and serves reads and a purge.
Fault (K632): the log's next write fails with ENOSPC, the node exits, and it does not start again.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__])

from support import check_result, cleanup_stack, exit_with_status, wait_until
from support.deployment import Deployment

DISK_MIB, TIMEOUT = 200, 60
INSERT_SQL = "INSERT INTO photo VALUES (randomblob(1 << 20))"


def fill_disk(disk: Path) -> None:
    with (disk / "other").open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))


def run_sql(volume: str, sql: str) -> subprocess.CompletedProcess:
    return deployment.run_client("sql", volume, sql, "--remote", "--timeout=5s")


def check_success(name: str, volume: str, sql: str) -> None:
    has_succeeded = wait_until(lambda: run_sql(volume, sql).returncode == 0, TIMEOUT)
    exited_ids = [key for key, it in deployment.processes.items() if it.poll() is not None]
    check_result(name, has_succeeded and not exited_ids, f"{has_succeeded=}, {exited_ids=}")


deployment = Deployment(shard_count=1)
(deployment.directory / "data").mkdir()
disks = [deployment.directory / f"disk{machine_id}" for machine_id in deployment.base_ports]
for machine_id, disk in enumerate(disks, 1):
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "disk", disk], check=True)
    cleanup_stack.callback(subprocess.run, ["umount", "--lazy", "--quiet", disk])
    for role in ("node", "store"):
        (disk / role).mkdir()
        (deployment.directory / f"data/{role}{machine_id}").symlink_to(disk / role)
assert deployment.start_machines("--bootstrap")
for volume in ("archive", "jobs"):
    deployment.run_client("volume", "create", volume, check=True)
    check_success(f"{volume} gets its table", volume, "CREATE TABLE IF NOT EXISTS photo(body)")
for _ in range(40):
    assert wait_until(lambda: run_sql("archive", INSERT_SQL).returncode == 0, TIMEOUT)
deployment.run_client("gc", "archive", check=True)

for _ in range(8):
    fill_disk(disks[0])
    assert wait_until(lambda: run_sql("jobs", INSERT_SQL).returncode == 0, TIMEOUT)
check_success("one disk is full: commits continue", "jobs", INSERT_SQL)
deployment.kill_machines(1)
fill_disk(disks[0])
deployment.start_machine(1)
log_path = deployment.directory / "machine1.log"
has_started = wait_until(lambda: log_path.read_text().count("the node is listening") == 2, TIMEOUT)
check_result("the server starts on its full disk", has_started, log_path.read_text()[-300:])
(disks[0] / "other").unlink()
check_result("it is ready once it has space", deployment.wait_until_ready(), "")

deployment.run_client("gc", "jobs", check=True)


def is_write_refused() -> bool:
    for disk in disks:
        fill_disk(disk)
    return "nearly full" in str(run_sql("jobs", "INSERT INTO photo VALUES (1)").stderr)


check_result("all disks are full: writes are refused", wait_until(is_write_refused, TIMEOUT), "")
check_success("reads continue", "jobs", "SELECT count(*) FROM photo")
result = deployment.run_client("volume", "delete", "archive", "--purge", "--timeout=30s")
check_result("the purge succeeds", result.returncode == 0, result.stderr)
check_success("commits continue after it", "jobs", "INSERT INTO photo VALUES (1)")
deployment.kill_machines()
exit_with_status()
