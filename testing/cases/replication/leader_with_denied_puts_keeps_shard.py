"""K856.
Input: object storage answers the puts of node 1, the shard's leader, with 403, as after a change of its credentials'
policy. Its gets succeed, and so do all requests of the other nodes. A device commits four times `max_backlog_bytes`.
Expected: another node takes the shard, and the writes commit (P5.2).
Fault: the leader's probe only reads, so it keeps the shard. The backlog fills, and all writes are refused.
"""

from pathlib import Path

from support import capture_error, check_result, exit_with_status, wait_until
from support.consensus import ServeCluster
from support.storage import start_faulty_s3_mock

MAX_BACKLOG_BYTES, ROW_BYTES = 4 << 20, 1 << 20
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
cluster.bootstrap_machines()
(volume,), client = cluster.create_volumes(1), cluster.create_client(timeout=30)
assert wait_until(lambda: get_leader() == "node1", 60)
is_committed, description = insert_rows()
assert is_committed, f"the control has failed: {description}"
leader_storage.inject_fault = lambda handler: 403 if handler.command == "PUT" else None
check_result("the leader's puts are denied", *insert_rows())
exit_with_status()
