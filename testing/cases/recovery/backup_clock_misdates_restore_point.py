"""Input: the clock of the machine that runs `backup run` is 10 minutes behind that of the nodes. A wrong DELETE commits
between two restore points. The operator takes its time from `volume log`, and restores with `--at` just before it.
In the control, the clocks agree.
Expected (BK3, without a limit): a point has no commit from after its listed time. So the restore has the row.
Fault: a point is dated by the backup's clock alone, although each captured state has the time of its last command.
The restore selects the point with the DELETE, and exits with 0.
"""

import datetime
import time

from support import (
    Cluster,
    check_result,
    compile_library,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
)

CLOCK_SOURCE = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_OFFSET_SECONDS"));
    return result;
}
"""


def run_scenario(name: str, offset_seconds: int) -> None:
    cluster = Cluster("--shards", 1)
    target = cluster.create_path().as_uri()
    environment = {"LD_PRELOAD": clock_library, "CLOCK_OFFSET_SECONDS": str(offset_seconds)}
    volume = cluster.create_volume("CREATE TABLE job AS SELECT 'valid' AS name")
    backup_arguments = ("backup", "run", "--once", "--target", target)
    run_lazypage(*backup_arguments, environment=environment, check=True)
    time.sleep(2)
    cluster.client.execute_remote(volume, "DELETE FROM job")
    run_lazypage(*backup_arguments, environment=environment, check=True)
    delete_time_ms = get_json("volume", "log", volume)["commits"][0]["time_ms"]
    restore_time = datetime.datetime.fromtimestamp((delete_time_ms - 1) / 1000, datetime.UTC)
    cluster.run_command("down")

    standby = Cluster("--shards", 1)
    flags = ("--source", target, "--old-cluster-is-stopped", "--at", restore_time.isoformat())
    result = run_lazypage("backup", "restore", *flags)
    rows = None if result.returncode else standby.read_committed_rows(volume, "SELECT * FROM job")
    check_result(name, rows == [("valid",)], f"rows {rows}; {describe_exit(result)}")
    standby.run_command("down")


clock_library = compile_library(CLOCK_SOURCE)
run_scenario("control: equal clocks", 0)
run_scenario("the backup's clock is behind", -600)
exit_with_status()
