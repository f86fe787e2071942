"""K325's scenarios: a write from before the first sync meets an import that already has its effect."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

from support import check_result
from support.clocks import ManualClockCluster


def advance_clocks(cluster: ManualClockCluster, seconds: int) -> None:
    for clock in (cluster.node_clock, cluster.device_clock):
        clock.advance_time(seconds)


def roll_back_replica(directory: Path, image: Path) -> None:
    """Keeps the directory's inode, so the replica cannot tell that it is a copy."""
    for path in directory.iterdir():
        path.unlink()
    shutil.copytree(image, directory, dirs_exist_ok=True)


def check_outcome(cluster: ManualClockCluster, name: str, volume: str, directory: Path) -> None:
    actual = (cluster.sync_replica(volume, directory), cluster.read_counter(volume))
    check_result(name, actual == (["unknown"], 1), actual)


def check_device_clock(
    cluster: ManualClockCluster,
    name: str,
    lead_seconds: int,
    delay_seconds: int,
    *deletion_flags: str,
) -> None:
    """The device's clock is `lead_seconds` ahead, and it syncs `delay_seconds` after the import."""
    cluster.create_counter(volume := cluster.create_path().name)
    cluster.device_clock.advance_time(lead_seconds)
    directory = cluster.queue_increment(volume)
    cluster.device_clock.advance_time(-lead_seconds)
    image = shutil.copytree(directory, cluster.create_path())
    assert not cluster.sync_replica(volume, directory)
    cluster.get_json("export", volume, path := cluster.create_path())
    cluster.get_json("volume", "delete", volume, *deletion_flags)
    advance_clocks(cluster, 1)
    cluster.get_json("import", path, volume)
    advance_clocks(cluster, delay_seconds)
    roll_back_replica(directory, image)
    check_outcome(cluster, name, volume, directory)


def check_unmarked_import(cluster: ManualClockCluster, name: str, *flags: str) -> None:
    """Imports a file that has the write's effect and no marker, as after a dump."""
    with closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript("CREATE TABLE counter AS SELECT 1 AS value")
    directory = cluster.queue_increment(volume := cluster.create_path().name)
    advance_clocks(cluster, 1)
    cluster.get_json("import", *flags, path, volume)
    check_outcome(cluster, name, volume, directory)
