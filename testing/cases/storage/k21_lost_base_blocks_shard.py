"""K21. `max_backlog_bytes` is lowered from 256 MiB to 8 MiB.
Input: object storage loses the layer of the volume `damaged` while a delta against it is unflushed,
and the nodes restart with empty caches. A device keeps writing other pages of that volume.
Expected: (S1, P3.4) only that volume fails. `jobs`, on the same shard, commits and is collected.
bb9feb3: `gc jobs` fails at once, since no checkpoint succeeds while only the damaged volume has a
tail. Once that tail reaches the limit, every commit of `jobs` gets `Overloaded`.
"""

import json
import os
import shutil
import time

from support import check_result, describe_exit, exit_with_status, start_s3_mock
from support.manual_cluster import NODE_IDS, ServeCluster, list_objects


def run_scenario(name, is_layer_lost):
    s3_mock = start_s3_mock()
    cluster = ServeCluster(s3_mock, "[tuning]\nmax_backlog_bytes = 8388608").bootstrap_with_jobs()
    time.sleep(2)  # The transfer to the preferred leader.
    cluster.run_client("gc", "jobs")
    intact_layers = list_objects(s3_mock, "layers")
    cluster.create_jobs(volume="damaged")
    replica = cluster.open_replica("damaged")
    replica.execute("UPDATE job SET photo = randomblob(3000)")
    cluster.run_client("gc", "damaged")
    replica.execute("UPDATE job SET name = 'other'", mode="script")
    cluster.kill_nodes()
    for layer in list_objects(s3_mock, "layers").keys() - intact_layers if is_layer_lost else ():
        del s3_mock.objects[layer]
    for node_id in NODE_IDS:
        shutil.rmtree(cluster.get_disk(node_id) / "cache")
    cluster.start_nodes()
    time.sleep(8)  # The start is accepted after 6 s.
    result = cluster.run_client("gc", "jobs", timeout=8)
    check_result(f"{name}: gc", result.returncode == 0, describe_exit(result))
    (page_path := cluster.directory / "page").write_bytes(os.urandom(4096))
    pages = [f"{index}={page_path}" for index in range(10, 260)]
    for commit_count in range(12):
        result = cluster.run_client("volume", "info", "damaged", "--json")
        if result.returncode == 0:
            base_lsn = json.loads(result.stdout)["lsn"]
            result = cluster.run_client(
                "page", "commit", "damaged", "--base", base_lsn, *pages, timeout=3
            )
        if result.returncode:
            print(f"after {commit_count} commits of the damaged volume: {describe_exit(result)}")
            break
    rows = cluster.run_sql("INSERT INTO job(name) VALUES ('second')")
    check_result(f"{name}: commit", rows == [], rows)
    cluster.kill_nodes()


run_scenario("control: no lost layer", is_layer_lost=False)
run_scenario("another volume's layer is lost", is_layer_lost=True)
exit_with_status()
