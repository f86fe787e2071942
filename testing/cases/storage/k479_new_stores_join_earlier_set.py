"""K479.
Input: a cluster is replaced by a new one on empty disks, with the same keys and addresses. All
machines are killed as soon as the new cluster has acknowledged its first volume. Store 3 then
starts on its old directory. Afterwards, all machines restart on their current disks.
Expected: (P1.3) the old store is refused, and the new cluster keeps its volume.
Fault: the stores get the id of their set after the first acknowledgement. Until then they join
any set, so they receive the old cluster's id and objects, and the new cluster halts permanently.
"""

import time

from support import check_result, describe_exit, exit_with_status
from support.deployment import Deployment

cluster = Deployment()
data_directory = cluster.directory / "data"


def read_set_ids() -> list[bytes | None]:
    paths = (data_directory / f"store{machine_id}/set-id" for machine_id in cluster.base_ports)
    return [path.read_bytes() if path.exists() else None for path in paths]


assert cluster.start_machines("--bootstrap")
cluster.run_client("volume", "create", "old", check=True)
cluster.run_client("gc", "old", check=True)
cluster.kill_machines()
old_directory = data_directory.rename(cluster.create_path())

cluster.start_machines("--bootstrap", timeout=0)
cluster.run_client("volume", "create", "jobs", check=True)
cluster.kill_machines()
saved_ids = [set_id for set_id in read_set_ids() if set_id]
check_result("two stores have saved the set id", len(saved_ids) >= 2, len(saved_ids))

(data_directory / "store3").rename(data_directory / "store3.current")
(old_directory / "store3").rename(data_directory / "store3")
cluster.start_machines(timeout=0)
time.sleep(4)  # Gossip and a repair round.
cluster.kill_machines()
(data_directory / "store3").rename(old_directory / "store3")
(data_directory / "store3.current").rename(data_directory / "store3")

cluster.start_machines(timeout=15)
rows = cluster.run_sql("jobs", "SELECT 1", "--timeout=10s")
result = cluster.run_client("gc", "jobs", "--timeout=15s")
is_serving = rows == [[1]] and result.returncode == 0
check_result("the new cluster serves", is_serving, f"{rows}; gc: {describe_exit(result)}")
exit_with_status()
