"""Input: a device of 0.4.0 queues an edit with a read token. Its volume is deleted, an empty volume has
the name for a moment, and the volume is undeleted.
Expected: the edit commits, since nothing that it read has changed. In the control, no volume takes the name.
"""

import json
import subprocess
from pathlib import Path

from support import Cluster, check_result, describe_exit, exit_with_status, get_json
from support.deployment import get_release_directory

EARLIER_EXECUTABLE = get_release_directory().with_name("release-0.4.0") / "lazypage"


def run_earlier_client(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [EARLIER_EXECUTABLE, "--json", *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


cluster = Cluster("--shards", "1")
for has_namesake in (False, True):
    volume = cluster.create_volume(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open')"
    )
    replica = (volume, "--replica", cluster.create_path())
    read = run_earlier_client("sql", *replica, "SELECT status FROM job WHERE id = 1")
    flags = ("--offline", "--based-on", json.loads(read.stdout)["read_token"])
    edit = run_earlier_client(
        "sql", *replica, "UPDATE job SET status = 'done' WHERE id = 1", *flags
    )
    assert not edit.returncode, describe_exit(edit)
    get_json("volume", "delete", volume)
    if has_namesake:
        get_json("volume", "create", volume)
        get_json("volume", "delete", volume, "--purge")
    get_json("volume", "undelete", volume)
    result = run_earlier_client("sync", *replica)
    assert has_namesake or not result.returncode, describe_exit(result)
    check_result(f"has_namesake={has_namesake}", not result.returncode, describe_exit(result))
exit_with_status()
