"""Input: one `backup run --once` runs while its machine's clock is 30 days ahead. The clock is then corrected, a row is
committed, and later backups run with a retention of 1 s. In the control, the clock is always right.
Expected (BK2, BK4, BK13): `lag_s` is at least the age of a commit that the backup lacks, and with the right clock the
points expire after their retention. A backup may also refuse to run with the wrong clock.
Fault: `backup status` reports the negative lag as 0. The expiry stops at the first point whose successor is too young,
so it deletes no point, and no purged data, until the wrong date has passed.
"""

import time

from support import (
    Cluster,
    check_result,
    compile_library,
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
    target = cluster.create_path().as_uri()
    backup_arguments = ("backup", "run", "--once", "--target", target, "--retention=1s")
    environment = {"LD_PRELOAD": clock_library, "CLOCK_OFFSET_SECONDS": str(offset_seconds)}
    run_lazypage(*backup_arguments, check=True)
    run_lazypage(*backup_arguments, environment=environment)
    cluster.client.execute_remote(volume, "INSERT INTO job VALUES ('not backed up')")
    time.sleep(2)
    lag_seconds = get_json("backup", "status", "--target", target)["lag_s"]
    check_result(f"{name}: the lag covers a commit from 2 s ago", lag_seconds >= 2, lag_seconds)
    for _ in range(5):
        run_lazypage(*backup_arguments, check=True)
        time.sleep(1.5)
    points = get_json("backup", "status", "--target", target)["restore_points"]
    check_result(f"{name}: points expire", len(points) <= 4, [point["time"] for point in points])


clock_library, cluster = compile_library(CLOCK_SOURCE), Cluster("--shards", 1)
volume = cluster.create_volume("CREATE TABLE job(name)")
run_scenario("control: the right clock", 0)
run_scenario("one point from the future", 30 * 24 * 60 * 60)
exit_with_status()
