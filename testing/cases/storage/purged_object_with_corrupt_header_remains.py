"""Input: a store restarts with a damaged header in each of its layer files. It was down while their
volume was purged.
Expected: (O24) no file of that volume remains.
Fault: a file that cannot be indexed is never deleted.
"""

import os
import time

from support import check_result, exit_with_status, wait_until
from support.storage import TunedCluster

cluster = TunedCluster('[store_tuning]\ndead_timeout = "3s"')
for name, is_damaged in (("control: intact headers", False), ("damaged headers", True)):
    cluster.get_json("volume", "create", "jobs")
    cluster.commit_pages("jobs", 0, {0: os.urandom(4096)})
    cluster.get_json("gc", "jobs")

    def list_layer_files(machine_id: int) -> list[os.PathLike[str]]:
        time.sleep(0.1)
        files = cluster.list_store_files(machine_id)
        return [path for key, path in files.items() if key.startswith("layers/")]

    assert wait_until(lambda: list_layer_files(3))
    cluster.stop_machines(3)
    paths = list_layer_files(3)
    for path in paths if is_damaged else ():
        with open(path, "r+b") as file:
            file.seek(12)
            file.write(b"?")
    cluster.get_json("volume", "delete", "jobs", "--purge")
    assert wait_until(lambda: not list_layer_files(1) + list_layer_files(2), timeout=90)
    cluster.start_machines(3)
    is_deleted = wait_until(lambda: not any(map(os.path.exists, paths)), timeout=60)
    check_result(name, is_deleted, is_deleted)
    assert cluster.wait_until_ready()
exit_with_status()
