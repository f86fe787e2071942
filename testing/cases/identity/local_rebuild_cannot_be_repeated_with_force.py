"""Input: a local cluster of release 0.2.0 loses its nodes' directories. The operator runs `cluster
rebuild --data-dir`, which asks for --force, and repeats the command with that option.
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
from support_operator import get_release_directory

RELEASE_EXECUTABLE = get_release_directory().with_name("release-0.2.0") / "lazypage"


def run_old_command(*arguments: str) -> None:
    subprocess.run([RELEASE_EXECUTABLE, *arguments], capture_output=True, check=True)


for name, is_forced_at_once in (("control: --force at once", True), ("a repetition", False)):
    directory = Path(tempfile.mkdtemp()) / "cluster"
    directory_flag, config_flag = f"--data-dir={directory}", f"--config={directory}/client.toml"
    cleanup_stack.callback(run_lazypage, "cluster", "down", directory_flag)
    run_old_command("cluster", "up", "--detach", f"--base-port={reserve_ports()}", directory_flag)
    run_old_command("volume", "create", "jobs", config_flag)
    run_old_command("gc", "jobs", config_flag)
    run_old_command("cluster", "down", directory_flag)
    for node_id in (1, 2, 3):
        shutil.rmtree(directory / "data" / f"node{node_id}")
    result = None if is_forced_at_once else run_lazypage("cluster", "rebuild", directory_flag)
    if result is None or "--force" in result.stderr:
        result = run_lazypage("cluster", "rebuild", "--force", directory_flag)
    check_result(name, result.returncode == 0 and "jobs" in result.stdout, describe_exit(result))
exit_with_status()
