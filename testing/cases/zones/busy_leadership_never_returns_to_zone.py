"""K897 (Z3): a zone that returns with its disks gets its leaderships back within 15 s (zones.md).

Input: three zones on two processors. Clients keep one volume busy. Its leader's zone is killed,
and starts again.
Expected: that node leads the shard again. The case waits 60 s. The control has no load.
Fault: the balancer makes the failover leader of a shard that uses 15% of its node the temporary
leader. After two minutes of load, it stays for another 25 hours.
"""

import os
import threading
import time

import lazypage
from support import (
    build_series,
    capture_error,
    check_result,
    exit_with_status,
    get_json,
    wait_until,
)
from support.zones import ZonedDeployment

QUERY = f"{build_series(10_000)} SELECT count(*) FROM series"


def get_leader() -> str:
    return str(get_json("volume", "info", "jobs")["leader"])


def is_leadership_returned(client_count: int) -> bool:
    deployment, stop_event = ZonedDeployment(), threading.Event()
    deployment.start_machines("--bootstrap")
    lazypage.Client().create_volume("jobs")

    def run_queries() -> None:
        client = lazypage.Client()
        while not stop_event.is_set():
            capture_error(client.query_remote, "jobs", QUERY)

    time.sleep(5)
    leader = get_leader()
    machine_id = int(leader.removeprefix("node"))
    deployment.kill_machines(machine_id)
    for _ in range(client_count):
        threading.Thread(target=run_queries, daemon=True).start()
    assert wait_until(lambda: get_leader() != leader, 60)
    time.sleep(10)
    deployment.start_machine(machine_id)
    deployment.wait_until_ready(machine_id)
    is_returned = wait_until(lambda: time.sleep(1) or get_leader() == leader, 60)
    stop_event.set()
    deployment.kill_machines()
    return bool(is_returned)


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
assert is_leadership_returned(client_count=0)
check_result("the leadership returns under load", is_leadership_returned(2), "after 60 s")
exit_with_status()
