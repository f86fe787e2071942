"""K653.
Input: four machines, with a round trip of 200 ms. A follower dies, and its replica starts to move
to the fourth machine. The leader is lost for good between two steps of that move. The follower
returns with its disk, and the operator runs `cluster recover --lost-node` for the leader.
Expected: three of four machines run and one disk is lost, so the command returns with a shard that
serves (O9).
Fault: the move removes the old learner before it adds the new one. The group then has two voters
and no replica that may take the lost one's vote, so only a force ends the halt.
"""

import contextlib
import json
import queue
import socket
import threading
import time

from support import check_result, describe_exit, exit_with_status, wait_until
from support.consensus import PeerProxy, ServeCluster

ONE_WAY_DELAY = 0.1


def send_chunks(proxy, chunks, destination):
    with contextlib.suppress(OSError):
        while chunk := chunks.get():
            time.sleep(max(0, chunk[0] - time.monotonic()))
            if not proxy.is_blocked:
                destination.sendall(chunk[1])
        destination.shutdown(socket.SHUT_RDWR)


def copy_stream_with_delay(proxy, source, destination):
    chunks = queue.Queue()
    threading.Thread(target=send_chunks, args=(proxy, chunks, destination), daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            chunks.put((time.monotonic() + ONE_WAY_DELAY, data))
    chunks.put(None)


def list_steps(cluster, machine_id):
    """Returns the membership steps of the shard that this node has begun."""
    lines = cluster.get_log_path(machine_id).read_text().split("\n")[:-1]
    events = [json.loads(line) for line in lines if "changing the membership" in line]
    return [event["step"] for event in events if event["group_id"] == 0]


def run_scenario(loses_leader_during_move):
    """Returns whether the shard has recovered, and a description."""
    tuning = 'placement = { balance_load = false, dead_node_timeout = "12s" }'
    cluster = ServeCluster(machine_count=4, shard_count=1, tuning=tuning, uses_proxies=True)
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(1)
    time.sleep(3)
    (shard,) = cluster.get_json("cluster", "status")["shards"]
    leader_id = int(shard["leader"].removeprefix("node"))
    follower_id = max({int(name.removeprefix("node")) for name in shard["replicas"]} - {leader_id})
    cluster.kill_machines(follower_id)
    if loses_leader_during_move:
        assert wait_until(
            lambda: sum("Learner" in step for step in list_steps(cluster, leader_id)) >= 2, 30
        )
    else:
        assert wait_until(lambda: list_steps(cluster, leader_id))
        time.sleep(2)
    cluster.set_partition(leader_id, set(cluster.machine_ids) - {leader_id})
    cluster.kill_machines(leader_id)
    cluster.start_machines(follower_id)
    time.sleep(3)
    result = cluster.run_client("cluster", "recover", f"--lost-node=node{leader_id}", timeout=12)
    is_recovered = result.returncode == 0 and not cluster.list_failed_commits(volumes)
    cluster.kill_machines(*cluster.processes)
    return is_recovered, f"after {list_steps(cluster, leader_id)}: {describe_exit(result)}"


PeerProxy.copy_stream = copy_stream_with_delay
is_recovered, description = run_scenario(loses_leader_during_move=False)
assert is_recovered, f"the control has failed: {description}"
check_result("control: the leader is lost before the move", is_recovered, description)
check_result("the leader is lost during the move", *run_scenario(loses_leader_during_move=True))
exit_with_status()
