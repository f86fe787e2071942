"""Input: volume `jobs` is deleted by mistake while the nodes' wall clock is one hour fast. The clock is
corrected. A new, empty `jobs` is created and deleted, and `volume delete jobs --purge` is run to destroy it.
The operator then runs `volume undelete jobs`.
Expected: `--purge` destroys "the last deleted one", and `undelete` recovers the first volume (O23, O24).
"The wall clock is only displayed" (docs/internals/storage.md, P6.2).
bb9feb3: deleted volumes are ordered by wall clock time. The purge destroys the first volume with its rows,
and `undelete` returns the empty one.
Requires: cc.
"""

import os

from support import check_result, compile_library, exit_with_status, get_json
from support.deployment import Deployment

FAST_CLOCK_LIBRARY = compile_library(
    """
    #define _GNU_SOURCE
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>
    int clock_gettime(clockid_t clock_id, struct timespec *time) {
        int result = syscall(SYS_clock_gettime, clock_id, time);
        if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += 3600;
        return result;
    }"""
)

for label, library in (("control, correct clock", ""), ("clock stepped back", FAST_CLOCK_LIBRARY)):
    deployment = Deployment()
    os.environ["LD_PRELOAD"] = library
    assert deployment.start_machines("--bootstrap")
    del os.environ["LD_PRELOAD"]
    get_json("volume", "create", "jobs")
    assert (
        deployment.run_sql("jobs", "CREATE TABLE job(name); INSERT INTO job VALUES ('pump')") == []
    )
    get_json("volume", "delete", "jobs")

    deployment.stop_machines()
    assert deployment.start_machines()
    for command in ("create jobs", "delete jobs", "delete jobs --purge", "undelete jobs"):
        get_json("volume", *command.split())
    rows = deployment.run_sql("jobs", "SELECT * FROM job")
    check_result(f"{label}: the first volume is recovered", rows == [["pump"]], rows)
    deployment.kill_machines()
exit_with_status()
