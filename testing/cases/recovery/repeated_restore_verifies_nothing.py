"""Input: one bit of a page in a backup's object flips. `backup restore --verify` runs twice, then with
`--allow-damaged`, and then again without. In a second cluster, it runs after a restore without `--verify`.
Expected (BK10): each `--verify` without `--allow-damaged` fails. In the control, no bit flips.
Fault: the rebuild verifies only the volumes that it adopts, so a call after their adoption exits with 0.
"""

import os
import shutil
from pathlib import Path

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage
from support.backup import run_backup


def check_restores(label: str, source: Path, steps: list[tuple[str, int]]) -> None:
    """Restores `source` into a new cluster, with the flags and the expected exit code of each step."""
    standby = Cluster("--shards", 1)
    for index, (flags, expected_exit_code) in enumerate(steps):
        arguments = ("--source", source.as_uri(), "--old-cluster-is-stopped", *flags.split())
        result = run_lazypage("backup", "restore", *arguments)
        is_expected = result.returncode == expected_exit_code
        check_result(f"{label}: call {index} with {flags!r}", is_expected, describe_exit(result))
    standby.run_command("down")


primary, value = Cluster("--shards", 1), os.urandom(3000)
primary.create_volume("CREATE TABLE job(name)")
get_json("gc", primary.create_volume(f"CREATE TABLE job AS SELECT x'{value.hex()}'"))
intact_directory, damaged_directory = primary.create_path(), primary.create_path()
assert run_backup(intact_directory).returncode == 0
primary.run_command("down")

shutil.copytree(intact_directory, damaged_directory)
for path in damaged_directory.glob("objects/**/*"):
    if path.is_file() and (offset := (content := path.read_bytes()).find(value[1000:1032])) >= 0:
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])

check_restores("control", intact_directory, [("--verify", 0)] * 2)
check_restores(
    "after a failure",
    damaged_directory,
    [("--verify", 1), ("--verify", 1), ("--verify --allow-damaged", 0), ("--verify", 1)],
)
check_restores("after a plain restore", damaged_directory, [("", 0), ("--verify", 1)])
exit_with_status()
