"""K265, with a backup from before the upgrade.
Input: four machines of release 0.2.0 are stopped, backed up and upgraded. For a drill, the backups
of machines 1 to 3 start at other addresses, with a cluster file that lists only those three.
Expected: the copy does not reach the original's store4, and the original stays ready (S4).
Fault: the backup has no `configured-stores` file and no set id, so its stores join the original's.
The two clusters then share objects, and the original's nodes can be fenced until they restart.
"""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status
from support.deployment import Deployment, get_release_directory

RELEASE_EXECUTABLE = get_release_directory().with_name("release-0.2.0") / "lazypage"


def run_scenario(name: str, is_backup_upgraded: bool) -> None:
    original = Deployment(4, shard_count=4, executable=RELEASE_EXECUTABLE)
    assert original.start_machines("--bootstrap")
    time.sleep(8)  # The first checkpoints.
    if is_backup_upgraded:
        original.upgrade_servers()
        time.sleep(10)  # The starts are accepted.
    original.stop_machines()
    copy = Deployment(3, shard_count=4)
    shutil.copytree(original.directory / "keys", copy.directory / "keys", dirs_exist_ok=True)
    copy.initialize_cluster()
    shutil.copytree(original.directory / "data", copy.directory / "data")
    original.upgrade_servers()
    time.sleep(10)  # The starts are accepted.
    copy.start_machines(timeout=0)
    time.sleep(40)  # The stores run repair rounds.
    status = copy.run_client("cluster", "status", check=True).stdout
    rows = re.findall(r"(?m)^store4 +active +true.*", status)
    check_result(f"{name}: the copy does not reach store4", not rows, rows)
    readiness = [original.is_node_ready(machine_id) for machine_id in original.processes]
    check_result(f"{name}: the original is ready", all(readiness), readiness)


NAMES = ("control: a backup from after the upgrade", "a backup of release 0.2.0")
list(ThreadPoolExecutor().map(run_scenario, NAMES, (True, False)))
exit_with_status()
