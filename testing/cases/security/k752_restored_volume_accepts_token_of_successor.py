"""Input: `staging` has customer a's rows, and is backed up. It is purged, created again for customer b, and
backed up again. A contractor gets a token for b's volume. `backup restore --at` then restores the first point.
In the control, b's volume has another name.
Expected (A2, K584), as after `volume undelete`: the contractor's token does not open a's volume.
Fault: the restore takes the revocations from the newest point, and the uses of names from the chosen one. So
the contractor reads and deletes a's rows.
"""

import shutil
import time

import lazypage
from support import Cluster, capture_error, check_result, create_token, exit_with_status, get_json
from support.backup import run_backup

SETUP_SQL = "CREATE TABLE invoice(customer); INSERT INTO invoice VALUES ('{}')"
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


primary, tokens = Cluster("--shards", 1), {}
backup_directory = primary.create_path()
for _, old_name, _ in SCENARIOS:
    create_volume(old_name, "a")
assert run_backup(backup_directory).returncode == 0
time.sleep(1)
restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
for _, old_name, new_name in SCENARIOS:
    get_json("volume", "delete", old_name, "--purge")
    create_volume(new_name, "b")
    tokens[new_name] = create_token(new_name, "submit")
assert run_backup(backup_directory).returncode == 0
primary.run_command("down")

standby = StandbyCluster("--shards", 1)
flags = ("--source", backup_directory.as_uri(), "--old-cluster-is-stopped", "--at", restore_time)
get_json("backup", "restore", *flags)
for label, old_name, new_name in SCENARIOS:
    assert standby.client.query_remote(old_name, "SELECT * FROM invoice").rows == [("a",)]
    contractor = lazypage.Client(token=tokens[new_name])
    sql = "DELETE FROM invoice RETURNING *"
    result, error = capture_error(contractor.execute_remote, old_name, sql)
    check_result(label, error, error or f"read and deleted {result.rows}")
exit_with_status()
