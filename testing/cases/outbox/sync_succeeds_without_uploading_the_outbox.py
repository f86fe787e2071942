"""Input: S3 refuses puts, and the shard's backlog is full, so writes get `Overloaded`. A device with one queued write syncs.
Expected: `sync` "uploads the outbox", so it commits the write, or fails with exit 6 (P5.1), or prints its transaction id.
bb9feb3: it exits 0 with empty `committed` and `conflicts`, exactly as with an empty outbox. After three failures of a
write, the sync completes without it and drops its error.
"""

import os
import time

from support import EXIT_UNAVAILABLE, check_result, describe_exit, exit_with_status
from support.storage import TunedCluster, start_faulty_s3_mock

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster("max_backlog_bytes = 1_000_000", s3_mock)
replica = ("--replica", cluster.create_path())
for volume in ("jobs", "raw"):
    cluster.get_json("volume", "create", volume)
cluster.get_json("sql", "jobs", "CREATE TABLE job(status)", *replica)


def run_scenario(name):
    queued = cluster.get_json(
        "sql", "jobs", "INSERT INTO job VALUES ('done')", "--offline", *replica
    )
    result = cluster.run_client("sync", "jobs", *replica, "--timeout=15s", "--json")
    states = [
        write["state"]
        for write in cluster.get_json("outbox", "list", "jobs", *replica)["transactions"]
    ]
    is_reported = (
        result.returncode == EXIT_UNAVAILABLE
        or queued["transaction_id"] in result.stdout + result.stderr
    )
    check_result(
        f"{name}: the write is committed or reported",
        is_reported,
        f"outbox {states}; {describe_exit(result)}",
    )
    return states


outbox_states = run_scenario("control: storage works")
check_result("control: the outbox is empty", not outbox_states, outbox_states)
time.sleep(5)
s3_mock.inject_fault = lambda handler: 503 if handler.command == "PUT" else None
assert (
    cluster.commit_pages("raw", 0, {index: os.urandom(4096) for index in range(300)}).returncode
    == 0
)
run_scenario("the backlog is full")
exit_with_status()
