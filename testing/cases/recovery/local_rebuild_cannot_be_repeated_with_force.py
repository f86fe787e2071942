"""Input: a local cluster of release 0.1.0 loses its nodes' directories. The operator runs `cluster
rebuild --data-dir`, which asks for the revoked devices, and repeats the command with that option.
Expected: a refused rebuild has changed nothing, and can be repeated (O14, O15).
Fault: the refused command leaves an empty cluster running. The repetition is refused, and after
`cluster down` again, since the new directories "may hold commits".
"""

import shutil
import subprocess
import tempfile
from pathlib import Path

from support import (
    check_result,
    cleanup_stack,
    describe_exit,
    exit_with_status,
    reserve_ports,
    run_lazypage,
)
from support.deployment import get_release_directory

RELEASE_EXECUTABLE = get_release_directory() / "lazypage"


def run_old_command(*arguments: str) -> None:
    subprocess.run([RELEASE_EXECUTABLE, *arguments], capture_output=True, check=True)


for name, is_repeated in (("control: the option at once", False), ("a repetition", True)):
    directory = Path(tempfile.mkdtemp()) / "cluster"
    directory_flag, config_flag = f"--data-dir={directory}", f"--config={directory}/client.toml"
    cleanup_stack.callback(run_lazypage, "cluster", "down", directory_flag)
    run_old_command("cluster", "up", "--detach", f"--base-port={reserve_ports()}", directory_flag)
    run_old_command("volume", "create", "jobs", config_flag)
    run_old_command("gc", "jobs", config_flag)
    run_old_command("cluster", "down", directory_flag)
    for node_id in (1, 2, 3):
        shutil.rmtree(directory / "data" / f"node{node_id}")
    arguments = ("cluster", "rebuild", "--force", directory_flag)
    if is_repeated:
        assert "--no-revoked-devices" in run_lazypage(*arguments).stderr
    result = run_lazypage(*arguments, "--no-revoked-devices")
    check_result(name, result.returncode == 0 and "jobs" in result.stdout, describe_exit(result))
exit_with_status()
