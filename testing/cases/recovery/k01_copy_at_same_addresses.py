"""K1, with a copy of the files.
Input: the nodes' disks are copied. The original commits a row and is stopped. The copy runs at the same
addresses and collects garbage. Then the original restarts.
Expected: (P1.2) the original returns both rows.
Fault: the copy is taken for a restart, and deletes the original's checkpoint.
"""

import shutil
import time

from support import check_result, exit_with_status, start_s3_mock
from support.manual_cluster import NODE_IDS, ServeCluster

for name, runs_copy in (("control: the copy never runs", False), ("the copy runs", True)):
    s3_mock = start_s3_mock()
    original = ServeCluster(s3_mock).bootstrap_with_jobs()
    copy = ServeCluster(s3_mock, key_source=original.directory)
    shutil.copy(original.cluster_path, copy.cluster_path)
    time.sleep(9)  # The shard is idle after its checkpoint.
    for node_id in NODE_IDS:
        original.copy_disk(node_id, copy.get_disk(node_id))
    assert original.insert_job("second")
    original.kill_nodes()
    if runs_copy:
        copy.start_nodes()
        original.run_client("gc", "jobs", timeout=30)
        copy.kill_nodes()
    original.start_nodes()
    names = original.read_job_names(timeout=15)
    check_result(name, names == ["first", "second"], names)
    original.kill_nodes()
exit_with_status()
