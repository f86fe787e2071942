"""Input: a row is backed up, and then deleted by mistake. The nodes' clock then moves 10 minutes back, and another
commit is backed up. The backup's clock is right. The operator restores with `--at` just before the DELETE's time
in `volume log`. In the control, the clock does not move.
Expected (BK3), as in release 0.4.0: the restored volume has the row.
Fault: a point is dated by the earlier clock and by each shard's last command, not by its latest commit. So the
second point is dated before the DELETE, which it contains.
"""

import os
import time

from support import Cluster, check_result, exit_with_status, get_json
from support.offset_clock import OffsetClock
from support.storage import TunedCluster


def run_scenario(name: str, offset_seconds: int) -> None:
    cluster = TunedCluster(environment=clock.environment)
    os.environ["LAZYPAGE_CONFIG"] = str(cluster.client_path)
    target = (cluster.directory / "backup").as_uri()
    get_json("volume", "create", "jobs")
    get_json("sql", "jobs", "--remote", "CREATE TABLE job AS SELECT 'first' AS name")
    get_json("backup", "run", "--once", "--target", target)
    time.sleep(3)
    get_json("sql", "jobs", "--remote", "DELETE FROM job")
    deletion_ms = max(commit["time_ms"] for commit in get_json("volume", "log", "jobs")["commits"])
    clock.set_offset(offset_seconds)
    get_json("sql", "jobs", "--remote", "CREATE TABLE note(text)")
    get_json("backup", "run", "--once", "--target", target)
    cluster.stop_machines(*cluster.machine_ids)

    standby = Cluster("--shards", 1)
    restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(deletion_ms // 1000 - 1))
    flags = ("--source", target, "--old-cluster-is-stopped", "--at", restore_time)
    get_json("backup", "restore", *flags)
    rows = standby.client.query_remote("jobs", "SELECT name FROM job").rows
    check_result(name, rows == [("first",)], rows)
    standby.run_command("down")


clock = OffsetClock()
run_scenario("control: the right clock", 0)
run_scenario("the nodes' clock moves back", -600)
exit_with_status()
