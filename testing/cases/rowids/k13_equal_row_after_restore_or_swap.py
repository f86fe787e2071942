"""Input: an offline device edits job 2. A restore to an earlier snapshot, or a swap of two tables' names,
then puts another row with equal values under that name and rowid.
Expected: (P8.2, K13) the edit conflicts, and `mine` applies it. It commits if the row is the one that the
device saw. After a commit of raw pages, the whole row is compared.
Fault: it commits on the other row.
"""

import sqlite3
from collections.abc import Callable
from contextlib import closing

import lazypage
from support import MODES, Cluster, check_result, exit_with_status, get_json, upload_outbox

COLUMNS = "(id INTEGER PRIMARY KEY, status, priority DEFAULT 0)"
SETUP_SQL = f"""CREATE TABLE job{COLUMNS}; CREATE TABLE draft{COLUMNS}; CREATE TABLE note(text);
    INSERT INTO job(status) VALUES ('open'), ('open'); INSERT INTO draft SELECT * FROM job"""
EDIT_SQL = "UPDATE job SET status = 'done' WHERE id = 2"
NOTE_SQL = "INSERT INTO note VALUES (1)"
REPLACEMENT = ["DELETE FROM job WHERE id = 2", "INSERT INTO job(status) VALUES ('open')"]
SWAP = [
    "ALTER TABLE job RENAME TO swapped",
    "ALTER TABLE draft RENAME TO job",
    "ALTER TABLE swapped RENAME TO draft",
]
REBUILD = [
    f"CREATE TABLE new_job{COLUMNS}",
    "INSERT INTO new_job SELECT id, status, priority FROM job",
    "DROP TABLE job",
    "ALTER TABLE new_job RENAME TO job",
]
Step = str | Callable[[str], None]


def get_head_lsn(volume: str) -> int:
    with cluster.open_replica(volume) as replica:
        return replica.query("SELECT 1").lsn


def create_restore(distance: int) -> Step:
    """Returns a step that restores the snapshot `distance` commits before the head."""

    def restore_volume(volume: str) -> None:
        lsn = get_head_lsn(volume)
        get_json("volume", "restore", volume, "--to", lsn - distance, "--base", lsn)

    return restore_volume


def create_raw_commit(sql: str) -> Step:
    """Returns a step that runs `sql` in plain SQLite on an export, and commits that file's pages."""

    def commit_pages(volume: str) -> None:
        cluster.client.export_file(volume, path := cluster.create_path())
        with closing(sqlite3.connect(path)) as connection:
            connection.executescript(sql)
            [(page_size,)] = connection.execute("PRAGMA page_size")
        content, arguments = path.read_bytes(), []
        for index in range(len(content) // page_size):
            (page_path := cluster.create_path()).write_bytes(
                content[index * page_size :][:page_size]
            )
            arguments.append(f"{index}={page_path}")
        get_json("page", "commit", volume, "--base", get_head_lsn(volume), *arguments)

    return commit_pages


def run_steps(volume: str, steps: list[Step]) -> None:
    for step in steps:
        if callable(step):
            step(volume)
        else:
            with cluster.open_replica(volume) as office:
                office.execute(step)


def is_edit_committed(volume: str) -> bool:
    return cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 2") == [("done",)]


def check_edit(name: str, before: list[Step], after: list[Step], is_conflict: bool) -> None:
    """The device's view follows the steps `before`, and lacks those `after`."""
    run_steps(volume := cluster.create_volume(SETUP_SQL), before)
    with cluster.open_resident_replica(volume) as device:
        device.set_offline(True)
        device.execute(EDIT_SQL, mode="checked")
        run_steps(volume, after)
        refusals = upload_outbox(device)
        actual = (bool(refusals), is_edit_committed(volume))
        check_result(name, actual == (is_conflict, not is_conflict), refusals)
        for conflict in device.list_conflicts():
            device.resolve_conflict(conflict, "mine")
            refusals = upload_outbox(device)
            check_result(f"{name}: mine", is_edit_committed(volume), refusals)


def queue_own_swap(device: lazypage.Replica, mode: str, is_offline: bool) -> None:
    device.set_offline(is_offline)
    device.execute("; ".join(SWAP), mode=mode)
    device.set_offline(True)
    device.execute(EDIT_SQL, mode="checked")


cluster = Cluster("--shards", 1)
check_edit("restore of the replaced row", REPLACEMENT, [create_restore(2)], True)
check_edit("then a later restore", REPLACEMENT, [create_restore(2), create_restore(0)], True)
check_edit(
    "restore of an undone replacement", [*REPLACEMENT, create_restore(2)], [create_restore(1)], True
)
check_edit("control: restore of the same row", [NOTE_SQL], [create_restore(1)], False)
check_edit("control: restore of the view", [], [*REPLACEMENT, create_restore(2)], False)
check_edit("swap in one commit", [], ["; ".join(SWAP)], True)
check_edit("swap in three commits", [], [*SWAP], True)
check_edit("restore before a swap", ["; ".join(SWAP)], [create_restore(1)], True)
check_edit("control: two swaps", [], SWAP * 2, False)
check_edit("control: rebuild in four commits", [], [*REBUILD], False)
check_edit("raw pages keep an equal row", [], [create_raw_commit("; ".join(REPLACEMENT))], False)
check_edit(
    "raw pages change another column", [], [create_raw_commit("UPDATE job SET priority = 1")], True
)
for mode in MODES:
    for is_offline in (False, True):
        with cluster.open_resident_replica(volume := cluster.create_volume(SETUP_SQL)) as device:
            queue_own_swap(device, mode, is_offline)
            refusals = upload_outbox(device)
        check_result(
            f"control: own {mode} swap, {is_offline=}", is_edit_committed(volume), refusals
        )
exit_with_status()
