"""Input: a cluster on `lazypage store` has revoked 1,040 devices since its start. Machine 3 is stopped.
Machines 1, 2 and 1 are restarted, one at a time. Then machine 3 starts again with its intact disks.
No copy of any disk exists.
Expected: "a returning node disturbs nobody" (O6), and every shard serves (O1, P5.2). The control
revokes 5 devices.
bb9feb3: store3 brings back the deleted start markers of the first processes, whose ids have left
the last 1,024 change ids. node1 and node2 take them for a copied cluster's, and fence themselves for
good: "another cluster that has a copy of this cluster's disks uses its object storage; stop this
cluster". They keep their leaderships, so their volumes are unavailable until they are restarted.
"""

import concurrent.futures
import time

from support import check_result, exit_with_status
from support.consensus import ServeCluster

# The shorter timeouts only shorten the case.
TUNING = '[tuning.placement]\ndemotion_timeout = "3s"\n[store_tuning]\ndead_timeout = "3s"'
START_CONFIRMATION_TIME = 14  # `dead_timeout`, and a start's wait of up to 6 s for an approval.


def run_scenario(name, device_count):
    cluster = ServeCluster(uses_s3=False, tuning=TUNING)
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(9)
    time.sleep(4)  # Each node stores its start marker.
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        devices = [f"device{index}" for index in range(device_count)]
        results = executor.map(lambda it: cluster.run_client("device", "revoke", it), devices)
        assert all(result.returncode == 0 for result in results), "a revocation failed"
    cluster.stop_machines(3)
    time.sleep(7)  # Above `demotion_timeout`.
    for machine_id in (1, 2, 1):
        cluster.stop_machines(machine_id)
        cluster.start_machines(machine_id)
        assert cluster.wait_until_ready(machine_id), f"node{machine_id} did not become ready"
        time.sleep(START_CONFIRMATION_TIME)
    cluster.start_machines(3)
    time.sleep(10)  # The other nodes list the markers every 2 s.
    failures = cluster.list_failed_commits(volumes)
    actual = f"{len(failures)} of {len(volumes)} {failures[:1]}"
    check_result(f"{name}: failed commits after machine 3 has returned", not failures, actual)
    is_ready = cluster.wait_until_ready(1, 2, 3, timeout=3)
    statuses = [cluster.get_readiness(machine_id) for machine_id in cluster.machine_ids]
    check_result(f"{name}: readiness", is_ready, statuses)


with concurrent.futures.ThreadPoolExecutor() as scenario_executor:
    list(scenario_executor.map(run_scenario, ("control", "trigger"), (5, 1040)))
exit_with_status()
