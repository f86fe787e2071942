"""Input: machine 5 has joined a cluster of four, and freezes. It is replaced under its id, with an empty directory and
new addresses. A commit is acknowledged by the replacement and node1 while node4 is paused for 2 s. Those two crash,
and the old machine resumes. 15 s later node1 restarts with its disk.
Expected: an acknowledged commit survives crashes and one older disk (P1.2, P1.3, B1). In the control, the old machine
restarts with its disk instead of resuming.
bb9feb3: the resumed process votes as node5 without a recovery. A sync returns the volume without the commit, and node1
then discards it too.
"""

import signal
import subprocess
import time

from support import (
    EXECUTABLE,
    EXIT_UNAVAILABLE,
    check_result,
    cleanup_stack,
    exit_with_status,
    reserve_ports,
    wait_until,
)
from support.consensus import ServeCluster


def is_led_by_node5(cluster):
    time.sleep(0.5)
    shards = cluster.get_json("cluster", "status")["shards"]
    return not any(it["is_moving"] for it in shards) and any(
        (it["leader"], it["replicas"]) == ("node5", ["node1", "node4", "node5"]) for it in shards
    )


def set_fifth_base_port(cluster, base_port):
    cluster.base_ports[5] = base_port
    cluster.write_client_file()


for name in ("control", "resumed"):
    cluster = ServeCluster(4, shard_count=5, tuning="[tuning.placement]\nbalance_load = false")
    cluster.bootstrap_machines()
    set_fifth_base_port(cluster, old_port := reserve_ports())
    cluster.start_machines(5)
    assert wait_until(lambda: is_led_by_node5(cluster), 45), "node5 leads no shard"
    volumes = (cluster.get_json("volume", "create", f"volume{index}") for index in range(100))
    volume = next(it["name"] for it in volumes if it["leader"] == "node5")
    assert cluster.run_sql(volume, "CREATE TABLE job(name)") == []

    old_process = cluster.processes.pop(5)
    cleanup_stack.callback(old_process.kill)
    old_process.send_signal(signal.SIGKILL if name == "control" else signal.SIGSTOP)
    set_fifth_base_port(cluster, reserve_ports())
    path = cluster.directory / "replacement.toml"
    path.write_text(f'data_dir = "replacement"\n{cluster.write_cluster_file(5).read_text()}')
    command = [EXECUTABLE, "serve", "--config", path, "--machine=5"]
    cluster.processes[5] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    assert cluster.wait_until_ready(5) and wait_until(lambda: is_led_by_node5(cluster), 30)

    cluster.processes[4].send_signal(signal.SIGSTOP)
    time.sleep(1.5)  # The leader's batch times out, so no entry waits in node4's socket.
    assert cluster.run_sql(volume, "INSERT INTO job VALUES ('acknowledged')") == []
    cluster.kill_machines(1, 5)
    cluster.processes[4].send_signal(signal.SIGCONT)
    set_fifth_base_port(cluster, old_port)
    if name == "control":
        cluster.start_machines(5)
    else:
        old_process.send_signal(signal.SIGCONT)
    rows = cluster.run_sql(volume, "SELECT * FROM job", timeout=15)
    is_correct = rows == [["acknowledged"]] or f"exit {EXIT_UNAVAILABLE}" in rows
    check_result(f"{name}: rows while node1 is down", is_correct, rows)
    if name != "control":  # A correct cluster may have stopped or refused the resumed process.
        old_process.kill()
        old_process.wait()
        cluster.start_machines(5)
    cluster.start_machines(1)
    cluster.wait_until_ready(1, timeout=10)
    rows = cluster.run_sql(volume, "SELECT * FROM job")
    check_result(f"{name}: rows after node1 has returned", rows == [["acknowledged"]], rows)
    cluster.kill_machines(*cluster.processes)
exit_with_status()
