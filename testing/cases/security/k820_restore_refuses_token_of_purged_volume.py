"""Input: a volume's shard is idle. A token is issued for the volume, which is then backed up, purged, created again
and backed up again. `backup restore --at` restores the first point.
Expected (security.md): the token opens the restored volume, since it was issued for it before that point.
Fault: the refused period starts at the shard's last command instead of the point's time. The token gets PermissionDenied.
"""

import shutil
import time

import lazypage
from support import Cluster, capture_error, check_result, create_token, exit_with_status, get_json
from support.backup import run_backup

IDLE_SECONDS = 15


class StandbyCluster(Cluster):
    def run_command(self, *arguments):
        if arguments[0] == "up":
            shutil.copytree(primary.data_directory / "keys", self.data_directory / "keys")
        return super().run_command(*arguments)


primary = Cluster("--shards", 1)
target = primary.create_path()
volumes = {"unused": "control: the name is not used again", "reused": "the name is used again"}
for volume in volumes:
    primary.client.create_volume(volume)
    primary.client.execute_remote(volume, "CREATE TABLE note(text)")
time.sleep(IDLE_SECONDS)
tokens = {volume: create_token(volume, "write") for volume in volumes}
time.sleep(3)
assert run_backup(target).returncode == 0
time.sleep(1)
restore_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
for volume in volumes:
    get_json("volume", "delete", volume, "--purge")
primary.client.create_volume("reused")
assert run_backup(target).returncode == 0
primary.run_command("down")
standby = StandbyCluster("--shards", 1)
source_flags = ["--source", target.as_uri(), "--old-cluster-is-stopped"]
get_json("backup", "restore", *source_flags, "--at", restore_time)
for volume, name in volumes.items():
    client = lazypage.Client(token=tokens[volume])
    _, error = capture_error(client.query_remote, volume, "SELECT * FROM note")
    check_result(name, not error, error)
exit_with_status()
