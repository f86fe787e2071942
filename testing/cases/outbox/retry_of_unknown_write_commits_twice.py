"""B2, P2.4, P7.3, P7.5: a write without a creation LSN is applied twice after its outcome expires.

Input: a `script` write is queued, and the replica is backed up. The write commits, and its outcome
record expires. The backup syncs, gets `unknown`, and calls `retry_write`, not `force_write`.
Expected: it is `unknown` again.
Fault: it commits again, if it was queued before the first sync or if the cluster was rebuilt since.
Control: the same write, queued after the first sync.
"""

import shutil
from pathlib import Path

from support import capture_error, check_result, exit_with_status, wait_until
from support.clocks import InheritedClock
from support.consensus import ServeCluster

# With a manual clock, a slow first sync cannot age a write.
clock = InheritedClock()
cluster = ServeCluster(
    shard_count=1,
    tuning='retention = "1s"\nlease = "4s"\noutcome_retention = "4s"\ncheckpoint_interval = "1s"',
)
cluster.bootstrap_machines()
volumes = cluster.create_volumes(3)


def commit_and_back_up(volume: str, is_synced: bool) -> Path:
    client, directory = cluster.create_client(), cluster.create_path()
    with client.open_replica(volume, directory) as replica:
        if is_synced:
            replica.sync()
        replica.queue_script("UPDATE job SET name = name + 1", mode="script")
    backup = shutil.copytree(directory, cluster.create_path())
    with client.open_replica(volume, directory) as replica:
        assert len(replica.sync().committed) == 1
        replica.execute("CREATE TABLE filler(value)")
    return backup


def check_retry(name: str, volume: str, backup: Path) -> None:
    with cluster.create_client().open_replica(volume, backup) as replica:
        capture_error(replica.sync)
        [write] = replica.sync().conflicts
        assert write.state == "unknown", write
        capture_error(replica.retry_write, write.transaction_id)
        states = [write.state for write in replica.sync().conflicts]
    rows = cluster.run_sql(volume, "SELECT name FROM job")
    check_result(name, rows == [[1]], f"counter {rows}, outbox {states}")


for volume in volumes:
    assert cluster.run_sql(volume, "INSERT INTO job VALUES (0)") == []
backups = [commit_and_back_up(volume, index != 1) for index, volume in enumerate(volumes)]
assert wait_until(
    lambda: all(len(cluster.get_json("volume", "log", it)["commits"]) == 1 for it in volumes), 100
)
clock.advance_time(6)
for volume in volumes:
    assert cluster.run_client("gc", volume).returncode == 0
check_retry("control: queued after the first sync", volumes[0], backups[0])
check_retry("queued before the first sync", volumes[1], backups[1])
cluster.kill_machines(*cluster.machine_ids)
shutil.rmtree(cluster.directory / "data")
cluster.start_machines(*cluster.machine_ids, flags=["--bootstrap"])
assert cluster.run_client("cluster", "rebuild", "--force", timeout=60).returncode == 0
check_retry("queued after the first sync, and then a rebuild", volumes[2], backups[2])
exit_with_status()
