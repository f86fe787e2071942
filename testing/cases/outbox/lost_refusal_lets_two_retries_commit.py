"""P7.5 (K326), P7.6: a rebuild loses what keeps two copies of a replica from both applying a write.

Input: a queued `script` write is backed up. It is refused because its row is missing, once or also
on a retry, or it is discarded without a sync. The cluster is rebuilt from a checkpoint before that.
The row is inserted, and both copies call `retry_write`, in either order.
Expected: one retry commits, and none after the discard.
Fault: both commit, under different ids. The discard is never sent.
Control: the checkpoint has the refusal.
"""

import shutil
from pathlib import Path

from support import capture_error, check_result, exit_with_status
from support.consensus import ServeCluster

# The name, the number of refusals, whether the backup retries first, and the expected counter.
SCENARIOS = [
    ("control: the checkpoint has the refusal", 1, False, 1),
    ("the refusal is lost", 1, False, 1),
    ("the refusal is lost, and the backup retries first", 1, True, 1),
    ("two refusals are lost", 2, False, 1),
    ("two refusals are lost, and the backup retries first", 2, True, 1),
    ("the write is discarded", 0, False, 0),
]


def queue_and_back_up(volume: str) -> list[Path]:
    with cluster.create_client().open_replica(volume, path := cluster.create_path()) as replica:
        replica.sync()
        replica.queue_script("UPDATE job SET name = name + 1", mode="script")
    return [path, shutil.copytree(path, cluster.create_path())]


def fail_write(volume: str, directory: Path, refusal_count: int) -> None:
    """Discards the write if `refusal_count` is 0."""
    with cluster.create_client().open_replica(volume, directory) as replica:
        [write] = replica.list_outbox()
        if refusal_count == 0:
            replica.discard_write(write.transaction_id)
        for index in range(refusal_count):
            if index > 0:
                replica.retry_write(write.transaction_id)
            [write] = replica.sync().conflicts
            assert write.state == "refused", write


def retry_writes(volume: str, directory: Path, retry_count: int) -> int:
    """Returns the counter."""
    with cluster.create_client().open_replica(volume, directory) as replica:
        capture_error(replica.sync)
        for _ in range(retry_count):
            for write in replica.sync().conflicts:
                replica.retry_write(write.transaction_id)
        replica.sync()
    return cluster.run_sql(volume, "SELECT name FROM job")[0][0]


cluster = ServeCluster(shard_count=1)
cluster.bootstrap_machines()
volumes = cluster.create_volumes(len(SCENARIOS))
copies = {volume: queue_and_back_up(volume) for volume in volumes}
for volume, (_, refusal_count, _, _) in zip(volumes, SCENARIOS, strict=True):
    fail_write(volume, copies[volume][0], refusal_count)
    if volume == volumes[0]:
        assert all(cluster.run_client("gc", name).returncode == 0 for name in volumes)
cluster.kill_machines(*cluster.machine_ids)
shutil.rmtree(cluster.directory / "data")
cluster.start_machines(*cluster.machine_ids, flags=["--bootstrap"])
assert cluster.run_client("cluster", "rebuild", "--force", timeout=60).returncode == 0
for volume, (name, _, is_backup_first, expected) in zip(volumes, SCENARIOS, strict=True):
    assert cluster.run_sql(volume, "INSERT INTO job VALUES (0)") == []
    first, second = reversed(copies[volume]) if is_backup_first else copies[volume]
    # A second retry of a cancelled write would be a new attempt.
    counters = [retry_writes(volume, first, 1), retry_writes(volume, second, 3 if expected else 1)]
    check_result(name, counters == [expected, expected], counters)
exit_with_status()
