"""K642.
Input: each machine runs in its own mount namespace, which gets a new tmpfs at /dev/shm at each start, as a container does.
It then gets the mounts under /dev/shm from the `docker run` options in deployment.md. Machine 3 dies, and machine 2 crashes and restarts.
Expected (deployment.md, "Docker"): machine 2 rejoins with a majority, so commits continue.
Fault: it has no sync record and waits for machine 3, as it does in the control, which omits those mounts.
"""

import re
import shlex
import tempfile
from pathlib import Path

from support import EXECUTABLE, check_result, exit_with_status, wait_until
from support.consensus import ServeCluster

CONTROL_TIMEOUT = 15


def write_launcher(mounts: list[tuple[str, str]]) -> Path:
    """Returns a script that runs lazypage with a new /dev/shm, and the bind `mounts` (source, target)."""
    path = Path(tempfile.mkdtemp()) / "launcher"
    (host_directory := path.with_name("host_shm")).mkdir()
    commands = [f"mount --bind /dev/shm {host_directory}", "mount -t tmpfs shm /dev/shm"]
    for source, target in mounts:
        commands.append(
            f"mount --bind {host_directory / Path(source).relative_to('/dev/shm')} {target}"
        )
    script = shlex.quote(" && ".join([*commands, f'exec {EXECUTABLE} "$@"']))
    path.write_text(f'#!/bin/sh\nexec unshare --mount sh -c {script} sh "$@"\n')
    path.chmod(0o755)
    return path


def run_scenario(mounts: list[tuple[str, str]], timeout: int) -> bool:
    """Returns whether a commit succeeds within `timeout` seconds of the restart."""
    cluster = ServeCluster(shard_count=1)
    cluster.executable = write_launcher(mounts)
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(1)
    cluster.kill_machines(3, 2)
    cluster.start_machines(2)
    has_committed = wait_until(lambda: not cluster.list_failed_commits(volumes, 5), timeout)
    cluster.kill_machines(1, 2)
    return has_committed


manual = Path("docs/operating/deployment.md").read_text()
options = re.search(r"^options=\((.*?)\)", manual, re.MULTILINE | re.DOTALL)[1]
documented_mounts = re.findall(r"--volume (/dev/shm[^:]*):([^:\s]+)", options)
has_committed = run_scenario([], CONTROL_TIMEOUT)
check_result("control: no commit without the mounts", not has_committed, has_committed)
check_result("the documented options", run_scenario(documented_mounts, 60), documented_mounts)
exit_with_status()
