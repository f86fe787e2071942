"""K5, first part.
Input: a follower crashes, the other two nodes commit a row, and lose power. One of them restarts
with a disk snapshot from before the commit, the other with an empty disk.
Expected: two bad disks are outside the fault model of P1 (journal/bugs/bug-k5-lost-disk-after-recover.md).
If the shard serves without the row, the device that committed it gets `VolumeRecreated`, and its write is not applied.
"""

import shutil
import time

from support import capture_error, check_result, exit_with_status, start_s3_mock
from support.manual_cluster import ServeCluster


def run_scenario(is_rolled_back):
    cluster = ServeCluster(start_s3_mock()).bootstrap_with_jobs()
    time.sleep(5)  # The first checkpoint, and the transfer to the preferred leader.
    leader_id, restored_id, lagging_id = cluster.list_nodes_leader_first()
    replica = cluster.open_replica(node_id=leader_id)
    cluster.copy_disk(restored_id, image := cluster.directory / "image")
    cluster.kill_nodes(lagging_id)
    assert replica.execute("INSERT INTO job(name) VALUES ('second')").status == "committed"
    cluster.kill_nodes()
    shutil.rmtree(cluster.get_disk(leader_id))
    if is_rolled_back:
        shutil.rmtree(cluster.get_disk(restored_id))
        image.rename(cluster.get_disk(restored_id))
    cluster.start_nodes()
    assert cluster.insert_job("other", timeout=20)
    _, error = capture_error(
        replica.execute, "INSERT INTO job(name) VALUES ('third')", mode="script"
    )
    return cluster.read_job_names(), error and error.kind


names, _ = run_scenario(is_rolled_back=False)
check_result("control: one empty disk", names == ["first", "second", "other", "third"], names)
result = run_scenario(is_rolled_back=True)
is_correct = result in ((names, None), (["first", "other"], "VolumeRecreated"))
check_result("one older and one empty disk lose no row silently", is_correct, result)
exit_with_status()
