"""Input: a cluster on stores has had over 1,024 metadata changes since its last start (here calls of
`device revoke`). Machine 3 is down for longer than `dead_timeout`. Meanwhile
machines 1, 2 and 1 are restarted, one at a time. Machine 3 then returns with its own disk.
Expected: no effect and no action (O1, P5.2; "One is dead and another restarts" in docs/operating/operations.md). Only a
copy of the nodes' disks is fenced (S4).
bb9feb3: store 3 missed the deletion of an old `owners/starts/*-accepted` marker, and brings it back. Nodes 1
and 2 take it for a copy of the cluster and fence themselves. They keep their leaderships, so those shards'
volumes give Unavailable, and the nodes stay unready.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status
from support.deployment import Deployment

VOLUMES = [f"customer{index}" for index in range(9)]
START_ACCEPTANCE_SECONDS = 6


def check_return(label, change_count):
    deployment = Deployment(shard_count=3, tables='[store_tuning]\ndead_timeout = "2s"')
    assert deployment.start_machines("--bootstrap")
    for volume in VOLUMES:
        deployment.run_client("volume", "create", volume, check=True)
    time.sleep(3)
    with ThreadPoolExecutor(16) as executor:
        devices = [f"device{index}" for index in range(change_count)]
        list(
            executor.map(
                lambda it: deployment.run_client("device", "revoke", it, check=True), devices
            )
        )

    deployment.kill_machines(3)
    time.sleep(7)  # Longer than demotion_timeout and dead_timeout.
    for machine_id in (1, 2, 1):
        deployment.stop_machines(machine_id)
        deployment.start_machine(machine_id)
        assert deployment.wait_until_ready()
        time.sleep(START_ACCEPTANCE_SECONDS)
    deployment.start_machine(3)
    time.sleep(8)

    with ThreadPoolExecutor(len(VOLUMES)) as executor:
        results = executor.map(
            lambda volume: deployment.run_sql(volume, "CREATE TABLE job(name)", "--timeout=8s"),
            VOLUMES,
        )
    failures = [result for result in results if result != []]
    actual = f"{len(failures)} of {len(VOLUMES)} fail {failures[:1]}"
    check_result(f"{label}: every volume commits", not failures, actual)
    unready_ids = [
        key for key in deployment.base_ports if not deployment.wait_until_ready(key, timeout=5)
    ]
    logs = "".join(path.read_text() for path in deployment.directory.glob("*.log"))
    is_fenced = "a copy of this cluster's disks" in logs
    check_result(
        f"{label}: no node logs that it is fenced", not is_fenced, f"is_fenced={is_fenced}"
    )
    check_result(f"{label}: every node is ready", not unready_ids, f"not ready: {unready_ids}")
    deployment.kill_machines()


with ThreadPoolExecutor() as cluster_executor:
    labels = ("control, no metadata changes", "1,040 metadata changes")
    list(cluster_executor.map(check_return, labels, (0, 1040)))
exit_with_status()
