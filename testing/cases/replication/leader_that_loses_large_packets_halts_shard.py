"""K935.
Input: the path from node 1, the leader, to its peers drops large packets, as after a wrong MTU: a TCP stream
stops at its first burst above 9,000 bytes. One volume gets a commit of 1 MB, and then another volume a one-row commit.
Expected: the two other nodes are healthy, so the shard serves (P5.2).
Fault: the heartbeat lane keeps the leader. Each reconnection answers a probe, which ends the lane's period, and the
repeated batch starts a new one. No write of the shard commits until the path is repaired.
"""

import contextlib
import socket
import time

from support import check_result, exit_with_status, start_call, wait_until
from support.consensus import PeerProxy, ServeCluster

MAX_BURST_BYTES, TIMEOUT = 9000, 45
faulty_proxies: list[PeerProxy] = []


def copy_stream(proxy: PeerProxy, source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        is_request, is_stopped = destination.getpeername()[1] == proxy.target_port, False
        while data := source.recv(65536):
            is_stopped |= is_request and proxy in faulty_proxies and len(data) > MAX_BURST_BYTES
            if not is_stopped:
                destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def check_commits(name: str) -> None:
    calls = {}
    for volume, byte_count in zip(volumes, (1_000_000, 1), strict=True):
        sql = f"INSERT INTO job VALUES (randomblob({byte_count}))"
        calls[byte_count] = start_call(cluster.create_client().execute_remote, volume, sql)
        time.sleep(1)
    wait_until(lambda: all(call.done() for call in calls.values()), TIMEOUT)
    for byte_count, call in calls.items():
        error = call.result()[1] if call.done() else f"no reply after {TIMEOUT} s"
        check_result(f"{name}: a commit of {byte_count} bytes", not error, error or "committed")


PeerProxy.copy_stream = copy_stream
cluster = ServeCluster(shard_count=1, uses_proxies=True, tuning="placement.balance_load = false")
cluster.bootstrap_machines()
volumes = cluster.create_volumes(2)
assert wait_until(lambda: cluster.get_json("volume", "info", volumes[0])["leader"] == "node1", 60)
check_commits("control: no fault")
faulty_proxies += [cluster.proxies[1, 2], cluster.proxies[1, 3]]
check_commits("the leader's large packets are dropped")
exit_with_status()
