"""K7.
Input: default settings, one small volume, and an S3 put of a layer that takes 2 s. A device writes
rows of 1 MB until a checkpoint holds over 12 MB of the writes that arrived during its flush. Then
it commits one small row. 45 s later, all nodes lose their disks, and the cluster is rebuilt.
Expected: (O13, X11) `checkpoint_interval` is 30 s, so the rebuild recovers the small row.
bb9feb3: the row is lost. The next checkpoint waits 8 s for each MiB of the previous one, although
the shard is idle and that checkpoint would have a few kilobytes.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status
from support.manual_cluster import ServeCluster, list_objects, start_s3_endpoint


def run_scenario(has_burst):
    s3_mock = start_s3_endpoint()
    cluster = ServeCluster(s3_mock).bootstrap_with_jobs()
    replica = cluster.open_replica(timeout=30)
    s3_mock.request_hook = lambda method, path: time.sleep(
        2 * (method == "PUT" and "/layers/" in path)
    )

    def get_checkpoint_size():
        return max(list_objects(s3_mock, "checkpoints").values(), default=0)

    time.sleep(3)  # The transfer to the preferred leader.
    for _ in range(150 if has_burst else 0):
        replica.execute("INSERT INTO job VALUES ('photo', randomblob(1000000))", mode="script")
        time.sleep(0.05)
        if get_checkpoint_size() > 12_000_000:
            break
    checkpoint_size = get_checkpoint_size()
    time.sleep(2)
    replica.execute("INSERT INTO job(name) VALUES ('last')")
    time.sleep(45)
    cluster.kill_nodes()
    shutil.rmtree(cluster.directory / "data")
    cluster.start_nodes(flags=["--bootstrap"])
    cluster.wait_until_ready()
    cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped", timeout=30)
    names = cluster.read_job_names()
    return "last" in names, f"{names}, {checkpoint_size=}"


control, burst = ThreadPoolExecutor().map(run_scenario, (False, True))
check_result("control: no burst", *control)
check_result("a row that was committed 45 s before the loss", *burst)
exit_with_status()
