"""K856.
Input: object storage answers the puts of all nodes with 403. It then does so only for node 1, the shard's leader, as after
a change of its credentials' policy. Its gets succeed. A device commits four times `max_backlog_bytes`.
Expected: the shared fault moves no leader. In the second one, another node takes the shard, and the writes commit (P5.2).
The shard returns only after the fault.
Fault: the leader's probe only reads, so it keeps the shard. The backlog fills, and all writes are refused.
"""

import time
from pathlib import Path

from support import capture_error, check_result, exit_with_status, wait_until
from support.consensus import ServeCluster
from support.storage import FaultyS3Handler, start_faulty_s3_mock

MAX_BACKLOG_BYTES, ROW_BYTES = 4 << 20, 1 << 20
FAULT_SECONDS = 15
leader_storage = start_faulty_s3_mock()


class SeparateEndpointCluster(ServeCluster):
    """Node 1 reaches the same objects through `leader_storage`."""

    def write_cluster_file(self, source_id: int | None = None) -> Path:
        path = super().write_cluster_file(source_id)
        if source_id == 1:
            leader_storage.objects, leader_storage.lock = self.s3_mock.objects, self.s3_mock.lock
            ports = (f':{it.server_port}"' for it in (self.s3_mock, leader_storage))
            path.write_text(path.read_text().replace(*ports))
        return path


def set_puts_denied(is_denied: bool, *servers) -> None:
    for server in servers:
        server.inject_fault = lambda handler: (
            403 if is_denied and handler.command == "PUT" else None
        )
        server.RequestHandlerClass = FaultyS3Handler


def count_put_faults() -> int:
    paths = map(cluster.get_log_path, cluster.machine_ids)
    return sum(path.read_text().count("but not from this one") for path in paths)


def get_leader() -> str:
    return cluster.get_json("volume", "info", volume)["leader"]


def insert_rows() -> tuple[bool, str]:
    """Returns whether all rows were committed, and a description."""
    sql = f"INSERT INTO job VALUES (randomblob({ROW_BYTES}))"
    for row_count in range(4 * MAX_BACKLOG_BYTES // ROW_BYTES):
        if error := capture_error(client.execute_remote, volume, sql)[1]:
            return False, f"after {row_count} rows, with the leader {get_leader()}: {error}"
    return True, "committed"


tuning = f"""placement.balance_load = false
    flush_bytes = {ROW_BYTES}
    max_backlog_bytes = {MAX_BACKLOG_BYTES}"""
cluster = SeparateEndpointCluster(shard_count=1, tuning=tuning)
set_puts_denied(False, cluster.s3_mock)
cluster.bootstrap_machines()
(volume,), client = cluster.create_volumes(1), cluster.create_client(timeout=30)
assert wait_until(lambda: get_leader() == "node1", 60)
is_committed, description = insert_rows()
assert is_committed, f"the control has failed: {description}"

set_puts_denied(True, cluster.s3_mock, leader_storage)
client.execute_remote(volume, f"INSERT INTO job VALUES (randomblob({ROW_BYTES}))")
time.sleep(FAULT_SECONDS)
set_puts_denied(False, leader_storage, cluster.s3_mock)
assert cluster.wait_until_ready(*cluster.machine_ids, timeout=60)
check_result("all puts are denied: no node fails", count_put_faults() == 0, count_put_faults())

assert wait_until(lambda: get_leader() == "node1", 60)
set_puts_denied(True, leader_storage)
start_time = time.monotonic()
is_committed, description = insert_rows()
description += f", {time.monotonic() - start_time:.1f} s"
check_result("the leader's puts are denied", is_committed, description)
time.sleep(FAULT_SECONDS)
check_result("the shard stays away", get_leader() != "node1", get_leader())
set_puts_denied(False, leader_storage)
check_result("the shard returns", wait_until(lambda: get_leader() == "node1", 60), get_leader())
exit_with_status()
