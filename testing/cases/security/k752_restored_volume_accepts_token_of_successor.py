"""Input: `staging` has customer a's rows, and is backed up. It is purged, created again for customer b, and
backed up again. A contractor gets a token for b's volume. `backup restore --at` then restores the first point.
In the control, b's volume has another name. Further scenarios have each kind of volume on either side.
Expected (A2, K584), as after `volume undelete`: the contractor's token does not open a's volume.
Fault: the restore takes the revocations from the newest point, and the uses of names from the chosen one. So
the contractor reads and deletes a's rows.
"""

import itertools
import shutil
import time

import lazypage
from support import Cluster, capture_error, check_result, create_token, exit_with_status, get_json
from support.backup import run_backup

SETUP_SQL = "CREATE TABLE invoice(customer); INSERT INTO invoice VALUES ('{}')"
SHARD_COUNT = 4
# By name: whether the first volume is a fork, its deletion's flags, and what becomes of its name.
HISTORIES = {
    f"tenant-{index}": history
    for index, history in enumerate(
        itertools.product(
            (False, True), ([], ["--purge"]), ("unused", "volume", "fork", "purged fork")
        )
    )
}
LOST_NAMES = {f"lost-{index}": index % 2 == 1 for index in range(6)}
SCENARIOS = [
    ("control: another name", "trial-1", "trial-2"),
    ("the same name", "staging", "staging"),
]


class StandbyCluster(Cluster):
    """A new cluster with the keys of `primary`."""

    def run_command(self, *arguments):
        if arguments[0] == "up":
            shutil.copytree(primary.data_directory / "keys", self.data_directory / "keys")
        return super().run_command(*arguments)


def create_volume(name: str, customer: str) -> None:
    get_json("volume", "create", name)
    primary.client.execute_remote(name, SETUP_SQL.format(customer))


def make_volume(name: str, is_fork: bool) -> None:
    get_json("volume", *(("fork", "template") if is_fork else ("create",)), name)


def can_read(volume: str, token: str) -> bool:
    _, error = capture_error(lazypage.Client(token=token).query_remote, volume, "SELECT 1")
    assert not error or error.kind == "PermissionDenied", error
    return not error


primary, tokens = Cluster("--shards", SHARD_COUNT), {}
create_volume("template", "none")
backup_directory = primary.create_path()
for _, old_name, _ in SCENARIOS:
    create_volume(old_name, "a")
for name, (is_fork, _, _) in HISTORIES.items():
    make_volume(name, is_fork)
early_token = get_json(
    "token", "create", *(f"--volume={name}" for name in HISTORIES), "--access=read"
)["token"]
# A shard's state has the time of its last command.
for name in HISTORIES:
    primary.client.execute_remote(name, "CREATE TABLE note(text)")
assert run_backup(backup_directory).returncode == 0
time.sleep(1)
restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
for _, old_name, new_name in SCENARIOS:
    get_json("volume", "delete", old_name, "--purge")
    create_volume(new_name, "b")
    tokens[new_name] = create_token(new_name, "submit")
for name, (_, flags, successor) in HISTORIES.items():
    get_json("volume", "delete", name, *flags)
    if successor != "unused":
        make_volume(name, "fork" in successor)
    tokens[name] = create_token(name, "read")
    if successor == "purged fork":
        get_json("volume", "delete", name, "--purge")
for name, is_fork in LOST_NAMES.items():
    make_volume(name, is_fork)
    tokens[name] = create_token(name, "read")
assert run_backup(backup_directory).returncode == 0
primary.run_command("down")

standby = StandbyCluster("--shards", SHARD_COUNT)
flags = ("--source", backup_directory.as_uri(), "--old-cluster-is-stopped", "--at", restore_time)
get_json("backup", "restore", *flags)
for label, old_name, new_name in SCENARIOS:
    assert standby.client.query_remote(old_name, "SELECT * FROM invoice").rows == [("a",)]
    contractor = lazypage.Client(token=tokens[new_name])
    sql = "DELETE FROM invoice RETURNING *"
    result, error = capture_error(contractor.execute_remote, old_name, sql)
    check_result(label, error, error or f"read and deleted {result.rows}")
for name, history in HISTORIES.items():
    actual = [can_read(name, it) for it in (early_token, tokens[name], create_token(name, "read"))]
    expected = [True, history[2] == "unused", True]
    check_result(f"{history}: earlier, later and new token", actual == expected, actual)
for name in LOST_NAMES:
    make_volume(name, False)
    check_result(f"a new volume named {name}", not can_read(name, tokens[name]), "the lost token")
exit_with_status()
