"""Input: the nodes of a 0.1.0 cluster are lost. Release 0.2.0 rebuilds it, and is upgraded. node3
starts on its 0.1.0 disk, which has no cluster id, at the upgrade and again after it.
Expected: (P1.3) that node is refused, and the others serve every commit.
Fault: its higher terms replace the logs of the rebuilt cluster.
"""

import shutil
import subprocess
import time

from support import EXECUTABLE, check_result, exit_with_status
from support.deployment import Deployment, get_release_directory

deployment = Deployment(executable=get_release_directory() / "lazypage")


def run_release_client(*arguments: object) -> None:
    command = [deployment.executable, *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


assert deployment.start_machines("--bootstrap")
run_release_client("volume", "create", "jobs")
run_release_client("sql", "jobs", "CREATE TABLE job(name)", "--replica", deployment.create_path())
for _ in range(12):  # The old cluster's terms exceed those of its successor.
    deployment.kill_machines()
    assert deployment.start_machines()
run_release_client("gc", "jobs")
deployment.kill_machines()
node_directory = deployment.directory / "data" / "node3"
old_directory = shutil.copytree(node_directory, deployment.create_path())
deployment.move_node_directories()
deployment.executable = get_release_directory().with_name("release-0.2.0") / "lazypage"
assert deployment.start_machines("--bootstrap")
run_release_client("cluster", "rebuild")
sql = "INSERT INTO job VALUES ('first')"
run_release_client("sql", "jobs", sql, "--replica", deployment.create_path())
run_release_client("gc", "jobs")
deployment.stop_machines()
deployment.executable = EXECUTABLE


def check_start_of_node3(name: str, is_old: bool) -> None:
    is_upgrade = not deployment.processes
    shutil.rmtree(node_directory)
    if is_old:
        shutil.copytree(old_directory, node_directory)
    for machine_id in {1, 2, 3} - deployment.processes.keys():
        deployment.start_machine(machine_id)
    time.sleep(10)  # Its recovery, and elections.
    if is_upgrade:  # No leader has demoted node3.
        assert not deployment.is_node_ready(3)
        # A command that reaches node3 itself is refused, since that node runs.
        deployment.kill_machines(3)
        deployment.start_machine(3, "--role=store")
        deployment.run_client("cluster", "recover", "--lost-node=node3", check=True)
        deployment.kill_machines(3)
        deployment.start_machine(3)
    rows = deployment.run_sql("jobs", "SELECT * FROM job", "--timeout=20s")
    exit_codes = [deployment.processes[machine_id].poll() for machine_id in (1, 2)]
    is_ready = deployment.is_node_ready(3) if is_old else deployment.wait_until_ready()
    is_correct = rows == [["first"]] and exit_codes == [None, None] and is_ready != is_old
    check_result(name, is_correct, f"{rows}, {exit_codes=}, {is_ready=}")
    deployment.kill_machines(3)


check_start_of_node3("the disk of 0.1.0 at the upgrade", True)
check_start_of_node3("an empty disk", False)
check_start_of_node3("the disk of 0.1.0 after the upgrade", True)
exit_with_status()
