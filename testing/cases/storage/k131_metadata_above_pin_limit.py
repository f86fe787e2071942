"""K131, the part that has no fix (journal/bugs/bug-k131-cold-cache-in-outage.md).
Input: the nodes' caches are too small for a volume's layer metadata. S3 answers 503, and a client
commits one whole page under a supplied id.
Expected: (S1) the commit succeeds.
Fault: only object storage knows whether that id has an outcome.
"""

import os
import time

from support import check_result, describe_exit, exit_with_status
from support.storage import TunedCluster, start_faulty_s3_mock

for name, cache_bytes in (("control: the metadata fits", 16_000_000), ("it does not fit", 100)):
    s3_mock = start_faulty_s3_mock()
    cluster = TunedCluster(f"memory_cache_bytes = {cache_bytes}\ndisk_cache_bytes = 0", s3_mock)
    cluster.get_json("volume", "create", "raw")
    cluster.commit_pages("raw", 0, {0: os.urandom(4096)})
    cluster.get_json("gc", "raw")
    time.sleep(5)  # Each replica pins the new layer.
    s3_mock.inject_fault = lambda handler: 503
    flags = ("--timeout=10s", f"--transaction-id={1:032x}")
    result = cluster.commit_pages("raw", 1, {0: os.urandom(4096)}, *flags)
    check_result(name, result.returncode == 0, describe_exit(result))
exit_with_status()
