"""K5, first part.
Input: a follower crashes, the other two nodes commit a row, and lose power. One of them restarts
with a disk snapshot from before the commit, the other with an empty disk.
Expected: (P1.3, X3) the row is kept, or the shard halts. No server can detect this case
(journal/bug-k5-lost-disk-after-recover.md).
Fault: the shard serves without the row, under the same volume id, and reuses its LSN.
"""

import shutil
import time

from support import check_result, exit_with_status, start_s3_mock
from support_known import ServeCluster


def run_scenario(is_rolled_back):
    cluster = ServeCluster(start_s3_mock()).bootstrap_with_jobs()
    time.sleep(5)  # The first checkpoint, and the transfer to the preferred leader.
    leader_id, restored_id, lagging_id = cluster.list_nodes_leader_first()
    replica = cluster.open_replica(node_id=leader_id)
    cluster.copy_disk(restored_id, image := cluster.directory / "image")
    volume_id = cluster.get_volume_info()["volume_id"]
    cluster.kill_nodes(lagging_id)
    assert replica.execute("INSERT INTO job(name) VALUES ('second')").status == "committed"
    cluster.kill_nodes()
    shutil.rmtree(cluster.get_disk(leader_id))
    if is_rolled_back:
        shutil.rmtree(cluster.get_disk(restored_id))
        image.rename(cluster.get_disk(restored_id))
    cluster.start_nodes()
    names = cluster.read_job_names(timeout=20)
    return names, isinstance(names, list) and cluster.get_volume_info().get(
        "volume_id"
    ) == volume_id


names, _ = run_scenario(is_rolled_back=False)
check_result("control: one empty disk", names == ["first", "second"], names)
names, has_same_id = run_scenario(is_rolled_back=True)
is_correct = names != ["first"] or not has_same_id
check_result("one older and one empty disk", is_correct, f"{names}, same volume id: {has_same_id}")
exit_with_status()
