"""Input: the disk of node3 stalls: its fsyncs block, and its process keeps running. 20 s later,
node2 gets SIGTERM and is started again, as in a rolling restart. Needs `cc` for an LD_PRELOAD shim.
Expected: node1 and node2 are healthy, so every shard serves (P5.2, O1, O3). The control, in which
node3 is killed instead, does.
bb9feb3: node3 answers heartbeats, so it is never demoted and /health/ready stays 200. Its recovery
report waits for an fsync, so node2 never recovers, and no shard commits or syncs any more.
`cluster recover --lost-node node3` is refused with "node 3 is running".
"""

import time

from support import check_result, describe_exit, exit_with_status
from support.consensus import ServeCluster

FAULT_DURATION = 20  # Above `demotion_timeout` (5 s) plus the timeout of a stalled leader (10 s).

for name, fault in (("control", "killed"), ("trigger", "stalled")):
    cluster = ServeCluster()
    cluster.enable_fsync_stalls()
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(6)
    if fault == "stalled":
        cluster.get_stall_path(3).touch()
    else:
        cluster.kill_machines(3)
    deadline, failures = time.monotonic() + FAULT_DURATION, []
    while time.monotonic() < deadline:
        failures += cluster.list_failed_commits(volumes, timeout=20)
        time.sleep(1)
    check_result(
        f"{name}, node3 {fault}: failed commits before the restart", not failures, failures
    )
    readiness = cluster.get_readiness(3)[0]
    cluster.stop_machines(2)
    cluster.start_machines(2)
    failures = cluster.list_failed_commits(volumes, timeout=25)
    actual = f"{len(failures)} of {len(volumes)}; node3's readiness was {readiness}"
    if failures:
        result = cluster.run_client("cluster", "recover", "--lost-node", "node3", timeout=5)
        actual += f"; cluster recover: {describe_exit(result)}; {failures[0]}"
    check_result(f"{name}, node3 {fault}: failed commits after the restart", not failures, actual)
    cluster.kill_machines(*cluster.processes)
exit_with_status()
