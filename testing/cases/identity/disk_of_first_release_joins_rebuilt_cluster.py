"""Input: the nodes of a 0.1.0 cluster are lost. Release 0.2.0 rebuilds it, and is upgraded. Then node3
starts on its 0.1.0 disk, which has no cluster id.
Expected: (P1.3) that node is refused, and the others serve every commit.
Fault: its higher terms replace the logs of the rebuilt cluster.
"""

import shutil
import subprocess
import time

from support import check_result, exit_with_status
from support_operator import Deployment, get_release_directory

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
deployment.upgrade_servers()
assert deployment.run_sql("jobs", "INSERT INTO job VALUES ('first')") == []
deployment.run_client("gc", "jobs", check=True)

for name, is_old in (("control: an empty disk", False), ("the disk of 0.1.0", True)):
    assert deployment.wait_until_ready()
    deployment.kill_machines(3)
    shutil.rmtree(node_directory)
    if is_old:
        old_directory.rename(node_directory)
    deployment.start_machine(3)
    time.sleep(10)  # Its recovery, and elections.
    rows = deployment.run_sql("jobs", "SELECT * FROM job", "--timeout=20s")
    exit_codes = [deployment.processes[it].poll() for it in (1, 2)]
    is_accepted = is_old and deployment.is_node_ready(3)
    is_correct = rows == [["first"]] and exit_codes == [None, None] and not is_accepted
    check_result(name, is_correct, f"{rows}, {exit_codes=}, {is_accepted=}")
exit_with_status()
