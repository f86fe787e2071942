"""K325's limits. A write from before the first sync commits, and its volume is replaced by an import.
The replica is then rolled back to a disk image from before the upload.

Expected: the write is `unknown` if its time precedes the import, or follows both current clocks. It is also
`unknown` after `import --restore` of an unmarked file. It commits again in the two stated limits: the import
declares a new database, or the device's clock had dated the write after the import.
"""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

from support import check_result, exit_with_status
from support.clocks import ManualClockCluster

HOUR_SECONDS = 3600


def advance_clocks(seconds: int) -> None:
    for clock in (cluster.node_clock, cluster.device_clock):
        clock.advance_time(seconds)


def roll_back_replica(directory: Path, image: Path) -> None:
    """Keeps the directory's inode, so the replica cannot tell that it is a copy."""
    for path in directory.iterdir():
        path.unlink()
    shutil.copytree(image, directory, dirs_exist_ok=True)


def check_outcome(name: str, volume: str, directory: Path, is_repeated: bool) -> None:
    actual = (cluster.sync_replica(volume, directory), cluster.read_counter(volume))
    check_result(name, actual == (([], 2) if is_repeated else (["unknown"], 1)), actual)


cluster = ManualClockCluster()
for name, lead_seconds, delay_seconds, is_repeated in (
    ("correct clocks", 0, 1, False),
    ("the write's time is still in the future", HOUR_SECONDS, 1, False),
    ("limit: the write's time is between the import and the sync", 2, 2, True),
):
    cluster.create_counter(volume := cluster.create_path().name)
    cluster.device_clock.advance_time(lead_seconds)
    directory = cluster.queue_increment(volume)
    cluster.device_clock.advance_time(-lead_seconds)
    image = shutil.copytree(directory, cluster.create_path())
    assert not cluster.sync_replica(volume, directory)
    cluster.get_json("export", volume, path := cluster.create_path())
    cluster.get_json("volume", "delete", volume)
    advance_clocks(1)
    cluster.get_json("import", path, volume)
    advance_clocks(delay_seconds)
    roll_back_replica(directory, image)
    check_outcome(name, volume, directory, is_repeated)

# A file that has the write's effect and no marker, as after a dump.
with closing(sqlite3.connect(path := cluster.create_path())) as connection:
    connection.executescript("CREATE TABLE counter AS SELECT 1 AS value")
for name, flags in (("a declared restore", ["--restore"]), ("limit: an undeclared restore", [])):
    directory = cluster.queue_increment(volume := cluster.create_path().name)
    advance_clocks(1)
    cluster.get_json("import", *flags, path, volume)
    check_outcome(name, volume, directory, is_repeated=not flags)
exit_with_status()
