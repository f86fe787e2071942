"""Input: machine 5 has joined a cluster of four. Its replacement starts with the same id, an empty
directory and new addresses while machine 5 still runs, and is refused ("node 5 already runs at").
Later, a commit is acknowledged by node5 and node1 while node4 is paused for 2 s. Then machine 5 is
switched off for good, and node1 crashes and restarts 15 s later with its disk.
Expected: an acknowledged commit survives crashes and one lost disk (P1.2, P1.3, B1). The refusal (O8)
keeps the second process harmless; it may exit. In the control, the replacement starts after
machine 5 is switched off.
bb9feb3: the refused process completes its recovery at once, and keeps running. When machine 5 falls
silent, its addresses are recorded, and it votes on that outdated recovery. It elects node4, which
lacks the commit, so a sync returns the volume without the commit, and node1 then discards it too.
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


def start_replacement(cluster, base_port):
    """Starts machine 5 at `base_port`, with another data directory."""
    text = cluster.write_cluster_file(5).read_text()
    text = text.replace(str(cluster.base_ports[5]), str(base_port))
    path = cluster.directory / "replacement.toml"
    path.write_text(f'data_dir = "replacement"\n{text}')
    with cluster.get_log_path("replacement").open("a") as log:
        command = [EXECUTABLE, "serve", "--config", path, "--machine=5"]
        process = subprocess.Popen(command, stderr=log)
    cleanup_stack.callback(process.kill)
    return process


def is_led_by_node5(cluster):
    time.sleep(0.5)
    shards = cluster.get_json("cluster", "status")["shards"]
    return not any(it["is_moving"] for it in shards) and any(
        (it["leader"], it["replicas"]) == ("node5", ["node1", "node4", "node5"]) for it in shards
    )


for name in ("control", "trigger"):
    cluster = ServeCluster(4, shard_count=5, tuning="[tuning.placement]\nbalance_load = false")
    cluster.bootstrap_machines()
    cluster.base_ports[5], replacement_port = reserve_ports(), reserve_ports()
    cluster.write_client_file()
    cluster.start_machines(5)
    assert wait_until(lambda: is_led_by_node5(cluster), 45), "node5 leads no shard"
    volumes = (cluster.get_json("volume", "create", f"volume{index}") for index in range(100))
    volume = next(it["name"] for it in volumes if it["leader"] == "node5")
    assert cluster.run_sql(volume, "CREATE TABLE job(name)") == []
    replacement = start_replacement(cluster, replacement_port) if name == "trigger" else None
    time.sleep(5)

    cluster.processes[4].send_signal(signal.SIGSTOP)
    time.sleep(1.5)  # The leader's batch times out, so no entry waits in node4's socket.
    assert cluster.run_sql(volume, "INSERT INTO job VALUES ('acknowledged')") == []
    cluster.kill_machines(1, 5)
    cluster.processes[4].send_signal(signal.SIGCONT)
    if replacement is None or replacement.poll() is not None:
        replacement = start_replacement(cluster, replacement_port)
    rows = cluster.run_sql(volume, "SELECT * FROM job", timeout=15)
    is_correct = rows == [["acknowledged"]] or f"exit {EXIT_UNAVAILABLE}" in rows
    check_result(f"{name}: rows while node1 is down", is_correct, rows)
    cluster.base_ports[5] = replacement_port
    cluster.start_machines(1)
    cluster.wait_until_ready(1, timeout=10)
    rows = cluster.run_sql(volume, "SELECT * FROM job")
    check_result(f"{name}: rows after node1 has returned", rows == [["acknowledged"]], rows)
    cluster.kill_machines(*cluster.processes)
    replacement.kill()
exit_with_status()
