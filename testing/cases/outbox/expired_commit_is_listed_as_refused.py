"""P2.2, P2.4, P7.3: a committed write whose outcome has expired is listed as not applied.

Input: queued writes are backed up and commit. Their outcome records expire. The backup syncs
(a) with writes from before the first sync that fill several batches, or (b) with a `read` token.
Expected: every write is `unknown`.
Fault: (a) the later writes are `blocked`, and (b) the writes are `refused`. Both mean "not applied".
Control: writes from after the first sync, with a token that can write.
"""

import collections
import os
import shutil
from pathlib import Path

import lazypage
from support import check_result, exit_with_status, wait_until
from support.clocks import InheritedClock
from support.consensus import ServeCluster


def commit_and_back_up(volume: str, is_synced: bool) -> Path:
    client, directory = cluster.create_client(), cluster.create_path()
    with client.open_replica(volume, directory) as replica:
        if is_synced:
            replica.sync()
        replica.queue_script("CREATE TABLE IF NOT EXISTS note(text)", mode="script")
        for _ in range(150):
            replica.queue_script("INSERT INTO note VALUES (?)", (os.urandom(4000),), mode="script")
    backup = shutil.copytree(directory, cluster.create_path())
    with client.open_replica(volume, directory) as replica:
        assert len(replica.sync().committed) == 151
        replica.execute("INSERT INTO job VALUES ('later')")
    return backup


def check_states(name: str, index: int, token: str | None = None) -> None:
    client = lazypage.Client(cluster.client_path, token=token)
    assert cluster.run_client("gc", volumes[index]).returncode == 0
    with client.open_replica(volumes[index], backups[index]) as replica:
        states = collections.Counter(write.state for write in replica.sync().conflicts)
    check_result(name, set(states) == {"unknown"}, states)


# With a manual clock, a slow first sync cannot age a write.
clock = InheritedClock()
cluster = ServeCluster(
    shard_count=1, tuning='retention = "1s"\nlease = "4s"\noutcome_retention = "4s"'
)
cluster.bootstrap_machines()
volumes = cluster.create_volumes(3)
backups = [commit_and_back_up(volume, index != 1) for index, volume in enumerate(volumes)]
assert wait_until(
    lambda: all(len(cluster.get_json("volume", "log", it)["commits"]) == 1 for it in volumes), 100
)
clock.advance_time(6)
check_states("control: queued after the first sync", 0)
check_states("(a) queued before the first sync", 1)
flags = ("--volume", volumes[2], "--access", "read", "--device", "device_a")
check_states("(b) a read token", 2, cluster.get_json("token", "create", *flags)["token"])
exit_with_status()
