"""Input: release 0.3.0 commits writes with supplied ids into a layer with filters. After the upgrade,
each is repeated before and after a merge of that layer with a new one.
Expected: (B2) each repetition returns its original LSN, and applies nothing.
"""

import json
import subprocess

from support import check_result, describe_exit, exit_with_status
from support.deployment import Deployment, get_release_directory

OLD_WRITE_COUNT, NEW_WRITE_COUNT = 20, 5
old_executable = get_release_directory().with_name("release-0.3.0") / "lazypage"
deployment = Deployment(executable=old_executable)
assert deployment.start_machines("--bootstrap")


def run_command(*arguments: object) -> dict[str, object]:
    command = [deployment.executable, *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, describe_exit(result)
    return json.loads(result.stdout)


def commit_page(lsn: int) -> object:
    """Commits or repeats the write that makes `lsn`. Returns the LSN of its outcome."""
    path = deployment.directory / "page"
    path.write_bytes(bytes([lsn]) * 4096)
    flags = ("--base", lsn - 1, f"--transaction-id={lsn:032x}")
    return run_command("page", "commit", "raw", *flags, f"0={path}")["lsn"]


def check_writes(name: str, write_count: int) -> None:
    expected_lsns = list(range(1, write_count + 1))
    lsns = [commit_page(lsn) for lsn in expected_lsns]
    head_lsn = run_command("volume", "info", "raw")["lsn"]
    check_result(name, lsns == expected_lsns and head_lsn == write_count, (lsns, head_lsn))


run_command("volume", "create", "raw")
check_writes("control: release 0.3.0", OLD_WRITE_COUNT)
run_command("gc", "raw")
deployment.upgrade_servers()
check_writes("the old layer", OLD_WRITE_COUNT + NEW_WRITE_COUNT)
run_command("gc", "raw")
check_writes("the merged layer", OLD_WRITE_COUNT + NEW_WRITE_COUNT)
exit_with_status()
