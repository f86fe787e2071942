"""Input: the nodes' clock is a day ahead while a new cluster starts, and is then corrected. One of its two shards
has no volume. Rows are written and backed up with the right clocks. In the control, the clock is always right.
Expected (BK3, BK4, BK13), as in release 0.4.0: the points have the times of their backups, so `--at` can
select them, and they expire.
Fault: a point is dated by the last command of each shard, and an idle shard gets no further command. So every
later point has the same future time.
"""

import os
import time

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.offset_clock import OffsetClock
from support.storage import TunedCluster


def run_scenario(name: str, offset_seconds: int) -> None:
    clock.set_offset(offset_seconds)
    cluster = TunedCluster(shard_count=2, environment=clock.environment)
    os.environ["LAZYPAGE_CONFIG"] = str(cluster.client_path)
    time.sleep(5)
    clock.set_offset(0)
    get_json("volume", "create", "jobs")
    get_json("sql", "jobs", "--remote", "CREATE TABLE job(name)")
    target = (cluster.directory / "backup").as_uri()
    for _ in range(5):
        get_json("sql", "jobs", "--remote", "INSERT INTO job VALUES (1)")
        get_json("backup", "run", "--once", "--target", target, "--retention=1s")
        time.sleep(1.5)
    points = get_json("backup", "status", "--target", target)["restore_points"]
    check_result(f"{name}: points expire", len(points) <= 4, [point["time"] for point in points])
    cluster.stop_machines(*cluster.machine_ids)
    standby = Cluster("--shards", 2)
    flags = ("--source", target, "--old-cluster-is-stopped", "--at", "0s")
    result = run_lazypage("backup", "restore", *flags)
    check_result(f"{name}: `--at 0s` finds a point", result.returncode == 0, describe_exit(result))
    standby.run_command("down")


clock = OffsetClock()
run_scenario("control: the right clock", 0)
run_scenario("a start with a wrong clock", 24 * 60 * 60)
exit_with_status()
