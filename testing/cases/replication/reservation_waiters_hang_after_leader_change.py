"""Input: 16 devices write to one volume, 13 of them `strict` with `retry=True`, so that they queue for
reservations. The volume's leader is partitioned from the other nodes for 2 s, four times.
Expected: a new leader serves after about 1 s (O6), and "with `retry`, a write runs until it commits"
(W24), so no call reaches its timeout of 15 s. In the control, the leader is killed instead.
bb9feb3: the old leader's sequencer fails, but never answers the requests that wait for a reservation.
Their node sends `KeepAlive` for ever, so those calls hang for the client's whole timeout, and then
fail with `Unavailable`, while the cluster is healthy and other devices commit.
"""

import threading
import time

from support import capture_error, check_result, exit_with_status
from support.consensus import ServeCluster

CLIENT_TIMEOUT, DEVICE_COUNT, SCRIPT_DEVICE_COUNT, FAULT_COUNT = 15, 16, 3, 4

cluster = ServeCluster(shard_count=1, uses_proxies=True)
cluster.bootstrap_machines()
(volume,) = cluster.create_volumes(1)


def run_device(mode, stop_event, failures):
    """Opens the replica for each write, as a device that wakes does."""
    client, directory = cluster.create_client(CLIENT_TIMEOUT), cluster.create_path()
    with client.open_replica(volume, directory) as replica:
        replica.sync()
    while not stop_event.wait(0.01):
        with client.open_replica(volume, directory) as replica:
            sql = "INSERT INTO job VALUES ('edit')"
            _, error = capture_error(replica.execute, sql, mode=mode, retry=True)
            failures += [str(error)] if error else []


for name, fault in (("control", "killed"), ("trigger", "partitioned")):
    stop_event, failures = threading.Event(), []
    modes = ["script" if index < SCRIPT_DEVICE_COUNT else "strict" for index in range(DEVICE_COUNT)]
    threads = [threading.Thread(target=run_device, args=(it, stop_event, failures)) for it in modes]
    for thread in threads:
        thread.start()
    for _ in range(FAULT_COUNT):
        time.sleep(3)
        leader_id = int(cluster.get_json("volume", "info", volume)["leader"].removeprefix("node"))
        other_ids = set(cluster.machine_ids) - {leader_id}
        if fault == "partitioned":
            cluster.set_partition(leader_id, other_ids)
            time.sleep(2)
            cluster.set_partition(leader_id, other_ids, is_blocked=False)
        else:
            cluster.kill_machines(leader_id)
            time.sleep(2)
            cluster.start_machines(leader_id)
        cluster.wait_until_ready(*cluster.machine_ids)
    stop_event.set()
    for thread in threads:
        thread.join()
    actual = f"{len(failures)} {failures[:1]}"
    check_result(f"{name}, leader {fault}: failed writes", not failures, actual)
exit_with_status()
