"""Input: all nodes lose their disks, and are bootstrapped for a rebuild. The regular backup runs
before `cluster rebuild`, and again while that command verifies the objects of one of two shards.
Expected: each backup has all volumes, or exits nonzero without a restore point (O16, B5).
Fault: it exits 0 with no volume, or only those of the finished shard. A shard that has
not adopted the lost cluster's volumes answers ListVolumes with an empty list.
Control: the backups before the loss and after the rebuild have all volumes.
"""

import threading

from support import (
    S3Handler,
    check_result,
    exit_with_status,
    get_json,
    run_lazypage,
    start_call,
    start_s3_mock,
    wait_until,
)
from support.backup import count_backed_up_volumes
from support.deployment import Deployment

VOLUMES = [f"customer{index}" for index in range(8)]
layer_reads_enabled = threading.Event()


class DelayingHandler(S3Handler):
    """Delays the reads of shard 1's layers, as the verification of a large volume does."""

    def do_GET(self) -> None:
        layer_name = self.path.partition("?")[0].partition("/layers/")[2]
        if layer_name and int(layer_name.split("/")[0], 16) == 1:
            layer_reads_enabled.wait()
        self.handle_request()


def run_backup() -> int | None:
    return count_backed_up_volumes(deployment.create_path())


layer_reads_enabled.set()
s3_mock = start_s3_mock()
s3_mock.RequestHandlerClass = DelayingHandler
deployment = Deployment(shard_count=2, s3_mock=s3_mock)
assert deployment.start_machines("--bootstrap")
for volume in VOLUMES:
    get_json("volume", "create", volume)
    assert deployment.run_sql(volume, "CREATE TABLE job(id); INSERT INTO job VALUES (1)") == []
    get_json("gc", volume)
assert run_backup() == len(VOLUMES), "the control before the loss has failed"

deployment.kill_machines()
deployment.move_node_directories()
deployment.start_machines("--bootstrap", timeout=5)
get_json("cluster", "rebuild", "--dry-run")  # Every shard has a leader afterwards.
count = run_backup()
check_result(
    "a backup before the rebuild is complete or fails", count in (None, len(VOLUMES)), count
)

layer_reads_enabled.clear()
rebuild = start_call(get_json, "cluster", "rebuild", "--old-cluster-is-stopped")
assert wait_until(
    lambda: any(
        not run_lazypage("volume", "info", it, "--timeout=1s").returncode for it in VOLUMES
    ),
    100,
)
count = run_backup()
check_result(
    "a backup during the rebuild is complete or fails", count in (None, len(VOLUMES)), count
)
layer_reads_enabled.set()
assert len(rebuild.result(60)[0]["volumes"]) == len(VOLUMES)
assert run_backup() == len(VOLUMES), "the control after the rebuild has failed"
exit_with_status()
