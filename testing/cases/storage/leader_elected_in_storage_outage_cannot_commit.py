"""K131 and K178.
Input: (a) S3 answers 503, and then the leader is killed. A client commits one whole page.
(b) S3 answers 503 to puts while a shard has only a checkpoint to store.
Expected: (S1) the commit succeeds. (S2) the failing put is reported before the client's retries end.
Fault: only a leader pinned layer metadata, and only the puts of layers were watched.
"""

import os
import time

from support import check_result, describe_exit, exit_with_status, wait_until
from support.storage import TunedCluster, start_faulty_s3_mock

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster(s3_mock=s3_mock)
cluster.get_json("volume", "create", "raw")
cluster.commit_pages("raw", 0, {0: os.urandom(4096)})
cluster.get_json("gc", "raw")
time.sleep(5)  # Each replica pins the new layer.

s3_mock.inject_fault = lambda handler: 503 if handler.command == "PUT" else None
cluster.get_json("volume", "create", "empty")


def is_put_reported() -> bool:
    time.sleep(0.3)
    replies = [cluster.read_monitoring(it, "/health/ready") for it in cluster.machine_ids]
    return any("put of checkpoints/" in body for _, body in replies)


check_result("(b) a failing checkpoint", wait_until(is_put_reported, timeout=40), "readiness")

s3_mock.inject_fault = lambda handler: 503
for base_lsn, name in ((1, "control: the same leader"), (2, "(a) a new leader")):
    if base_lsn == 2:
        cluster.stop_machines(int(cluster.get_json("volume", "info", "raw")["leader"][-1]))
    flags = ("--timeout=20s", f"--transaction-id={base_lsn:032x}")
    result = cluster.commit_pages("raw", base_lsn, {0: os.urandom(4096)}, *flags)
    check_result(name, result.returncode == 0, describe_exit(result))
exit_with_status()
