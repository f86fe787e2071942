"""Input: three machines run a node and a store, and two more run only a store. Those two die before
the volume is written, so no object is lost. The nodes get a rolling restart, and a device commits.
Expected: a checkpoint within `checkpoint_interval`, as without the restart (control), or a 503 on
/health/ready (O13, S2). S10 says only that two dead stores stop garbage collection.
bb9feb3: no checkpoint is written again, and all nodes are ready. A start is accepted only after a
listing, which two dead stores prevent. The loss of a rebuild is then unbounded.
"""

import time

from support import check_result, exit_with_status, reserve_ports, wait_until
from support.storage import TunedCluster

TUNING = 'checkpoint_interval = "2s"\n[store_tuning]\ndead_timeout = "3s"'
NODE_IDS, STORE_IDS = (1, 2, 3), (4, 5)


def get_newest_checkpoint() -> str:
    names = [name for it in NODE_IDS for name in cluster.list_store_files(it)]
    return max((name for name in names if name.startswith("checkpoints/")), default="")


def check_checkpoint(name: str, table: str) -> None:
    previous = get_newest_checkpoint()
    cluster.get_json("sql", "jobs", f"CREATE TABLE {table}(id)", "--replica", cluster.create_path())
    is_written = wait_until(lambda: get_newest_checkpoint() > previous, timeout=40)
    statuses = [cluster.read_monitoring(it, "/health/ready")[0] for it in NODE_IDS]
    check_result(name, is_written or 503 in statuses, f"written {is_written}, health {statuses}")


cluster = TunedCluster(TUNING)
cluster.get_json("volume", "create", "jobs")
machines = "".join(
    f'{{ id = {it}, host = "127.0.0.1", base_port = {reserve_ports()}, roles = ["store"] }}, '
    for it in STORE_IDS
)
text = cluster.cluster_path.read_text()
cluster.cluster_path.write_text(text.replace("machines = [", f"machines = [{machines}"))
cluster.start_machines(*STORE_IDS)
assert wait_until(lambda: len(cluster.get_json("cluster", "status")["stores"]) == 5)
time.sleep(3)
cluster.stop_machines(*STORE_IDS)
time.sleep(5)
check_checkpoint("control: before the restart", "job")
time.sleep(5)
cluster.restart_machines(*NODE_IDS)
check_checkpoint("after the restart", "note")
exit_with_status()
