"""K20.
Input: S3 answers 503 while 40 MiB are committed. Both followers then restart in turn.
Expected: (S1, O3) they get the shard's state from a peer, so the leader still commits.
Fault: a state above 32 MiB was not transferred.
"""

import os
import time

from support import check_result, describe_exit, exit_with_status
from support.storage import TunedCluster, start_faulty_s3_mock

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster(s3_mock=s3_mock)
cluster.get_json("volume", "create", "raw", "--page-size=65536")
cluster.get_json("gc", "raw")
time.sleep(3)  # The transfer to the preferred leader.
s3_mock.inject_fault = lambda handler: 503
lsn = 0
for name, commit_count in (("control: a small state", 1), ("a large state", 40)):
    for _ in range(commit_count):
        pages = {index: os.urandom(65536) for index in range(16)}
        assert cluster.commit_pages("raw", lsn, pages).returncode == 0
        lsn += 1
    leader_id = int(cluster.get_json("volume", "info", "raw")["leader"][-1])
    for machine_id in set(cluster.machine_ids) - {leader_id}:
        cluster.stop_machines(machine_id)
        cluster.start_machines(machine_id)
    result = cluster.commit_pages("raw", lsn, {0: os.urandom(65536)}, "--timeout=100s")
    check_result(name, result.returncode == 0, describe_exit(result))
    lsn += 1
exit_with_status()
