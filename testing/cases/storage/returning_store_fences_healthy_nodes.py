"""Input: three machines with stores. The metadata has had 1,024 changes since the last node start: here, calls of
`device revoke`. Machine 3 is stopped, machines 1, 2 and 1 are restarted in turn, and machine 3 is started again.
Expected: the cluster keeps serving (O1, S12). Only a copy of the nodes' disks is fenced (S4).
bb9feb3: store 3 brings back an `accepted` start marker whose delete it missed. Its id has left the metadata's window, so
nodes 1 and 2 take it for another cluster's and fence themselves. Their shards refuse every request until a restart.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.storage import TunedCluster

VOLUMES = [f"jobs{number}" for number in range(12)]


def run_scenario(name, change_count):
    cluster = TunedCluster('[store_tuning]\ndead_timeout = "2s"', shard_count=3)
    for volume in VOLUMES:
        cluster.get_json("volume", "create", volume)
    time.sleep(3)
    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(
                lambda index: cluster.get_json("device", "revoke", f"device{index}"),
                range(change_count),
            )
        )
    cluster.stop_machines(3, signal_number=signal.SIGTERM)
    time.sleep(7)  # Node 3 is demoted.
    for machine_id in (1, 2, 1):
        cluster.restart_machines(machine_id)
        time.sleep(9)  # The node's start is accepted, and it deletes the older markers.
    cluster.start_machines(3)
    time.sleep(10)

    def sync_volume(volume):
        return cluster.run_client(
            "sync", volume, "--replica", cluster.create_path(), "--timeout=10s"
        )

    with ThreadPoolExecutor(len(VOLUMES)) as executor:
        failures = [describe_exit(it) for it in executor.map(sync_volume, VOLUMES) if it.returncode]
    check_result(f"{name}: all volumes sync", not failures, f"{len(failures)} fail {failures[:1]}")
    readiness = [cluster.read_monitoring(it, "/health/ready") for it in cluster.machine_ids]
    check_result(f"{name}: all nodes are ready", all(it[0] == 200 for it in readiness), readiness)


with ThreadPoolExecutor(2) as executor:
    list(
        executor.map(
            run_scenario, ("control: 100 metadata changes", "1,030 metadata changes"), (100, 1030)
        )
    )
exit_with_status()
