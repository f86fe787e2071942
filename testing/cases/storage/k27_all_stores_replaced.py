"""K27.
Input: three machines with stores are added, and the first three stores are removed and stopped. The
nodes restart with their original cluster file.
Expected: (O2, O8) the nodes find the current stores.
Fault: they ask only the configured ones, and never serve.
"""

import subprocess
import time

from support import (
    EXECUTABLE,
    PORTS_PER_NODE,
    check_result,
    cleanup_stack,
    describe_exit,
    exit_with_status,
    reserve_ports,
    wait_until,
)
from support.manual_cluster import ServeCluster

cluster = ServeCluster().bootstrap_with_jobs()
assert cluster.run_client("gc", "jobs", timeout=30).returncode == 0
base_port, new_path = reserve_ports(), cluster.directory / "new-cluster.toml"
machines = "".join(
    f'{{ id = {4 + index}, host = "127.0.0.1", roles = ["store"], '
    f"base_port = {base_port + PORTS_PER_NODE * index} }}, "
    for index in range(3)
)
new_path.write_text(cluster.cluster_path.read_text().replace("= [", f"= [{machines}"))
for machine_id in (4, 5, 6):
    command = [EXECUTABLE, "serve", "--config", new_path, f"--machine={machine_id}"]
    cleanup_stack.callback(subprocess.Popen(command, stderr=subprocess.DEVNULL).kill)


def has_new_stores() -> bool:
    status = cluster.run_client("cluster", "status").stdout
    return all(f"store{machine_id}" in status for machine_id in (4, 5, 6))


assert wait_until(has_new_stores, timeout=60)
for machine_id in (1, 2, 3):
    result = cluster.run_client("cluster", "remove", f"store{machine_id}", timeout=30)
    assert result.returncode == 0, describe_exit(result)
time.sleep(2)
for name, flags in (("control: the removed stores run", []), ("they are gone", ["--role=node"])):
    cluster.kill_nodes()
    cluster.start_nodes(flags=flags)
    names = cluster.read_job_names(timeout=30)
    check_result(name, names == ["first"], names)
exit_with_status()
