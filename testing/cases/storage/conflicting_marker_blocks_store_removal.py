"""Input: a 0.2.0 cluster with stores is upgraded. Then machine 4 is added, and machine 1 dies and
its store is removed, as operations.md describes.
Expected: `cluster remove store1` returns, and no object stays unconfirmed (O9, S11).
Fault: in an upgraded cluster, each new leader puts its era's membership marker again, with the
current node ids. A store without a copy accepts that content. Repair never resolves the conflicting
copies, so the removal does not return. The trigger is racy.
"""

import subprocess
import time
from pathlib import Path

from support import EXECUTABLE, check_result, describe_exit, exit_with_status, get_json
from support.deployment import Deployment, get_release_directory


def check_store_removal(label: str, first_executable: Path) -> None:
    deployment = Deployment(shard_count=16, executable=first_executable)
    assert deployment.start_machines("--bootstrap")
    time.sleep(2)
    deployment.upgrade_servers()
    time.sleep(4)  # The leaders store the markers.
    deployment.start_machine(deployment.add_machine())
    assert deployment.wait_until_ready()
    time.sleep(15)  # Repair moves copies to store4, and drops the surplus ones.
    deployment.kill_machines(1)
    time.sleep(7)  # The new leaders put the markers again.
    command = ["timeout", "30", str(EXECUTABLE), "cluster", "remove", "store1"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    counts = [it.get("unconfirmed_object_count") for it in get_json("cluster", "status")["stores"]]
    check_result(label, result.returncode == 0, f"{describe_exit(result)}; unconfirmed: {counts}")
    deployment.kill_machines()


check_store_removal("control: created by the current release", EXECUTABLE)
release_directory = get_release_directory().with_name("release-0.2.0")
check_store_removal("created by 0.2.0", release_directory / "lazypage")
exit_with_status()
