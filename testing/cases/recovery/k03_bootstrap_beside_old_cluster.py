"""K3.
Input: each machine's data is deleted, and it starts with --bootstrap on the same keys and addresses.
Machines 2 and 3 of the old cluster are slow to stop. As soon as all three addresses report ready, a
client creates a volume and commits a row. Then machines 2 and 3 are replaced too.
Expected: (B1, O4) the new node refuses the old ones. The new cluster has no old volume, keeps
what was acknowledged while all its addresses were ready, and commits.
bb9feb3: the new node joins the old cluster and reports ready. The row is acknowledged, and after
the other machines are replaced, the shard never serves again.
"""

import shutil
import time

from support import check_result, exit_with_status
from support.manual_cluster import ServeCluster


def replace_machines(cluster, *node_ids):
    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        shutil.rmtree(cluster.get_disk(node_id))
        shutil.rmtree(cluster.directory / "data" / f"store{node_id}")
    cluster.start_nodes(*node_ids, flags=["--bootstrap"])


def run_scenario(name, early_ids, late_ids):
    cluster = ServeCluster().bootstrap_with_jobs()
    replica = cluster.open_replica()
    for _ in range(4):
        replica.execute("INSERT INTO job VALUES ('old', randomblob(15000000))", mode="script")
    cluster.run_client("gc", "jobs")
    replace_machines(cluster, *early_ids)
    is_acknowledged = cluster.wait_until_ready(timeout=10) and cluster.create_jobs("new", "orders")
    if late_ids:
        # A new node may refuse the old ones by exiting.
        exited_ids = [it for it in early_ids if cluster.processes[it].poll() is not None]
        replace_machines(cluster, *exited_ids, *late_ids)
    cluster.wait_until_ready(timeout=15)
    time.sleep(1)
    names = cluster.read_job_names(volume="orders")
    check_result(
        f"{name}: new row", not is_acknowledged or names == ["new"], (is_acknowledged, names)
    )
    names = cluster.read_job_names()
    check_result(f"{name}: old volume", "VolumeNotFound" in names, names)
    is_committed = cluster.create_jobs("last", "invoices")
    check_result(f"{name}: final commit", is_committed, is_committed)
    cluster.kill_nodes()


run_scenario("control: all stop first", (1, 2, 3), ())
run_scenario("two machines stop late", (1,), (2, 3))
exit_with_status()
