"""Input: a backup has two restore points. A device is revoked between them. The operator restores the first one with
`--at`, as after a wrong purge, into a cluster with the saved keys.
Expected (A6): the device stays revoked, as in a restore of the newest point (control). The backup has the revocation.
Fault: the restore reads only the revocations of the chosen point. The device reads and writes as soon as the restore
ends, and no command lists the revocations that step 4 of docs/operating/backup.md must repeat.
"""

import datetime
import shutil
import time

import lazypage
from support import (
    Cluster,
    capture_error,
    check_result,
    create_token,
    exit_with_status,
    get_json,
    run_lazypage,
)
from support.backup import run_backup

cluster = Cluster("--shards", 1)
target = cluster.create_path()
volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('open')")
token = create_token(volume, "submit")
assert run_backup(target).returncode == 0
time.sleep(1.5)
first_point_time = datetime.datetime.now(datetime.UTC).isoformat()
time.sleep(1.5)
get_json("device", "revoke", "device_a")
assert run_backup(target).returncode == 0
cluster.run_command("down")


class StandbyCluster(Cluster):
    """A new cluster with the keys of `cluster`."""

    def run_command(self, *arguments):
        if arguments[0] == "up":
            shutil.copytree(cluster.data_directory / "keys", self.data_directory / "keys")
        return super().run_command(*arguments)


for name, flags in [("control: newest point", ()), ("earlier point", ("--at", first_point_time))]:
    standby = StandbyCluster("--shards", 1)
    source_flags = ("--source", target.as_uri(), "--old-cluster-is-stopped")
    run_lazypage("backup", "restore", *source_flags, *flags, check=True)
    device = lazypage.Client(token=token)
    result, error = capture_error(device.execute_remote, volume, "DELETE FROM job RETURNING *")
    is_revoked = error and "revoked" in str(error)
    check_result(name, is_revoked, error or f"read and deleted {result.rows}")
    standby.run_command("down")
exit_with_status()
