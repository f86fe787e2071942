"""Input: a volume is purged by mistake, and `backup restore --at` brings it back. The new cluster continues the same target.
The marker of its first point is lost, and the point before the purge expires. In the control, the marker stays.
Expected: the expiry deletes only objects that no point needs, so `backup status --verify` passes.
Fault: the claim without a marker is deleted, and its successor is no root. By the oldest point, which follows the purge,
the restored volume's objects are garbage. Each `backup run --once` deletes them and exits with 0.
"""

import shutil
import time
from datetime import UTC, datetime

import lazypage
from support import check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.backup import run_backup
from support.deployment import Deployment

POINT_GAP_SECONDS = 20

cluster = Deployment()
assert cluster.start_machines("--bootstrap")
client, directory = lazypage.Client(), cluster.create_path()
for volume in ("jobs", "other"):
    client.create_volume(volume)
    client.execute_remote(volume, "CREATE TABLE job AS SELECT randomblob(50000) AS photo")
    get_json("gc", volume)
assert run_backup(directory).returncode == 0
restore_time = datetime.now(UTC).isoformat()
time.sleep(1)
get_json("volume", "delete", "jobs", "--purge")
get_json("gc", "other")
assert run_backup(directory).returncode == 0
expiry_time = time.time() + POINT_GAP_SECONDS / 2
cluster.kill_machines()
shutil.rmtree(cluster.directory / "data")
assert cluster.start_machines("--bootstrap")
source_flags = ("--source", directory.as_uri())
get_json("backup", "restore", *source_flags, "--old-cluster-is-stopped", "--at", restore_time)
time.sleep(POINT_GAP_SECONDS)
assert run_backup(directory).returncode == 0
marker_name = max(path.name for path in (directory / "points").glob("*.complete"))
get_json("backup", "release", *source_flags)
assert run_backup(directory).returncode == 0

for name, is_lost in (("control: the marker is intact", False), ("the marker is lost", True)):
    target = shutil.copytree(directory, cluster.create_path())
    if is_lost:
        (target / "points" / marker_name).unlink()
    retention_flag = f"--retention={int(time.time() - expiry_time)}s"
    exit_codes = [run_backup(target, retention_flag).returncode for _ in range(2)]
    result = run_lazypage("backup", "status", "--verify", "--target", target.as_uri())
    check_result(name, result.returncode == 0, f"{exit_codes}, {describe_exit(result)}")
exit_with_status()
