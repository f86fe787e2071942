"""Input: S3 answers every PUT with an error for 20 s, while a shard has a commit to flush. Reads and listings work.
Expected: `storage_faults` and a 503 on `/health/ready` report it (S2: "A storage failure of 3 s shows").
bb9feb3: status 403 is reported, but the retried statuses 500 and 503 are not: all nodes stay ready. The flush returns
no error until the client's retries end after 60 s, and a fault needs 3 s more.
"""

import os
import time

from support import check_result, exit_with_status, wait_until
from support.storage import TunedCluster, start_faulty_s3_mock

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster('flush_interval = "1s"', s3_mock)
cluster.get_json("volume", "create", "jobs")


def list_readiness():
    time.sleep(0.3)
    return [cluster.read_monitoring(it, "/health/ready")[0] for it in cluster.machine_ids]


for base_lsn, (name, status) in enumerate((("control: status 403", 403), ("status 503", 503))):
    time.sleep(8)
    assert cluster.wait_until_ready()
    s3_mock.inject_fault = lambda handler: status if handler.command == "PUT" else None
    assert cluster.commit_pages("jobs", base_lsn, {0: os.urandom(4096)}).returncode == 0
    is_reported = wait_until(lambda: 503 in list_readiness(), timeout=20)
    check_result(
        f"{name} is reported within 20 s", is_reported, f"/health/ready: {list_readiness()}"
    )
    s3_mock.inject_fault = lambda handler: None
exit_with_status()
