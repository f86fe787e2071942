"""Input: `cluster drain node1` or `cluster remove node1` is waiting, and `cluster activate node1` runs.
The only node that could take its replicas is down, so the drain cannot finish first.
Expected: the first command fails, as it does for a store (O9).
Fault: it waits forever for replicas that no longer move.
"""

import subprocess

from support import EXECUTABLE, check_result, cleanup_stack, exit_with_status, get_json, wait_until
from support.deployment import Deployment


def check_command(command: str) -> None:
    arguments = [str(EXECUTABLE), "cluster", command, "node1"]
    process = subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True)
    cleanup_stack.callback(process.kill)
    assert wait_until(lambda: read_node_state() != "active", 60)
    get_json("cluster", "activate", "node1")
    has_ended = wait_until(lambda: process.poll() is not None, 60)
    message = process.communicate()[1] if has_ended else "still running"
    check_result(f"`cluster {command}` fails", "another command" in message, message)


def read_node_state() -> str:
    return get_json("cluster", "status")["nodes"][0]["state"]


deployment = Deployment(machine_count=4, shard_count=4)
assert deployment.start_machines("--bootstrap")
deployment.stop_machines(4)
check_command("drain")
check_command("remove")
exit_with_status()
