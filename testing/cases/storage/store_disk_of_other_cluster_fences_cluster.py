"""Input: machine 3 restarts with the store directory of another cluster, which has the same keys and
has been rebuilt once.
Expected: (P1.3, S11) the store is refused, and the cluster serves. With an empty directory it rejoins.
Fault: repair spreads the other cluster's owner record, which fences this cluster for good.
"""

import shutil
import time

from support import check_result, exit_with_status
from support.manual_cluster import NODE_IDS, ServeCluster

cluster = ServeCluster().bootstrap_with_jobs()
assert cluster.run_client("gc", "jobs", timeout=30).returncode == 0
cluster.kill_nodes()
for node_id in NODE_IDS:
    shutil.rmtree(cluster.get_disk(node_id))
cluster.start_nodes(flags=["--bootstrap"])
assert (
    cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped", timeout=60).returncode == 0
)
cluster.kill_nodes()
other_directory = (cluster.directory / "data").rename(cluster.directory / "other")

cluster.bootstrap_with_jobs()
assert cluster.insert_job("second")
store_directory = cluster.directory / "data" / "store3"
for name, is_foreign in (
    ("control: an empty directory", False),
    ("another cluster's directory", True),
    ("an empty directory afterwards", False),
):
    cluster.kill_nodes(3)
    shutil.rmtree(store_directory)
    if is_foreign:
        (other_directory / "store3").rename(store_directory)
    cluster.start_nodes(3)
    time.sleep(8)  # Several repair rounds, and polls of the owner.
    names = cluster.read_job_names(timeout=20)
    check_result(name, names == ["first", "second"], names)
exit_with_status()
