"""K325: a write from before the first sync commits, and its volume's export is imported into another
cluster without `--restore`. A backup of the replica syncs there.

Expected: the write is not applied again, also if the export was edited, or if the write's time is after
the import, as with a clock that was ahead. A declared new database under another name accepts earlier writes.
"""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

from support import Cluster, check_result, exit_with_status


def queue_payment(target: Cluster, volume: str) -> Path:
    with target.client.open_replica(volume, directory := target.create_path()) as replica:
        replica.queue_script("UPDATE payment SET amount = amount + 5", mode="script")
    return directory


def check_sync(
    name: str, target: Cluster, volume: str, directory: Path, expected: tuple[int, list[str]]
) -> None:
    """`expected` is the amount, and the state of each write that remains in the outbox."""
    with target.client.open_replica(volume, directory) as replica:
        states = [write.state for write in replica.sync().conflicts]
    actual = (target.read_committed_rows(volume, "SELECT amount FROM payment")[0][0], states)
    check_result(name, actual == expected, actual)


cluster, other_cluster = Cluster("--shards", 1), Cluster("--shards", 1)
for edit in (
    "",
    "CREATE TABLE note(body); VACUUM; PRAGMA journal_mode = WAL; INSERT INTO note VALUES (1)",
):
    volume = cluster.create_volume("CREATE TABLE payment AS SELECT 0 AS amount")
    directory = queue_payment(cluster, volume)
    backup = shutil.copytree(directory, cluster.create_path())
    check_sync("control: the first commit", cluster, volume, directory, (5, []))
    cluster.client.export_file(volume, path := cluster.create_path())
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(edit)
        rows = connection.execute("PRAGMA integrity_check").fetchall()
    check_result("the export is intact", rows == [("ok",)], rows)

    other_cluster.client.import_file(path, volume)
    check_sync(
        f"the write is applied once, with {edit=}", other_cluster, volume, backup, (5, ["unknown"])
    )
    copy = shutil.copytree(directory := queue_payment(other_cluster, volume), cluster.create_path())
    check_sync("a copied write with a later time", other_cluster, volume, copy, (5, ["unknown"]))
    check_sync("control: a later write", other_cluster, volume, directory, (10, []))

    directory = queue_payment(other_cluster, f"{volume}-from-template")
    other_cluster.client.import_file(path, f"{volume}-from-template", is_new=True)
    check_sync(
        "control: an import under another name",
        other_cluster,
        f"{volume}-from-template",
        directory,
        (10, []),
    )
exit_with_status()
