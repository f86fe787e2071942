"""Input: a continuous backup adds several points of two shards. One bit of one file under `states/` flips: a list
of revocations, the newest state of a changed shard, or the only state of an idle shard.
Expected: `backup restore --allow-damaged` restores everything else, and reports the loss. The cluster can be backed
up and released afterwards. A running backup replaces a damaged state.
Fault: all points share the file, and every restore fails.
"""

import json
import shutil
import subprocess
from pathlib import Path

from support import (
    EXECUTABLE,
    Cluster,
    check_result,
    cleanup_stack,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    wait_until,
)
from support.backup import run_backup

VOLUMES = [f"volume{index}" for index in range(6)]
FORKS = [f"fork{index}" for index in range(6)]
ZSTD_MAGIC = bytes.fromhex("28b52ffd")
# `backup run` verifies its states every 180 rounds.
MAX_ROUND_COUNT = 190


def flip_bit(path: Path) -> None:
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def list_blobs(directory: Path, is_state: bool) -> list[Path]:
    """Returns the states or the lists of revocations, oldest first."""
    paths = sorted(directory.glob("states/*"))
    return [path for path in paths if path.read_bytes().startswith(ZSTD_MAGIC) == is_state]


def count_points(directory: Path) -> int:
    return len(list(directory.glob("points/*.complete")))


def start_backup(directory: Path) -> subprocess.Popen[bytes]:
    command = [EXECUTABLE, "backup", "run", "--target", directory.as_uri(), "--interval", "20ms"]
    cleanup_stack.callback((process := subprocess.Popen(command)).kill)
    assert wait_until(lambda: count_points(directory) >= 3, 90)
    return process


def copy_target(*damaged_paths: Path) -> Path:
    shutil.copytree(target, source := primary.create_path())
    for path in damaged_paths:
        flip_bit(source / path.relative_to(target))
    return source


def run_restore(source: Path, *flags: str) -> subprocess.CompletedProcess[str]:
    flags = ("--source", source.as_uri(), "--old-cluster-is-stopped", "--json", *flags)
    return run_lazypage("backup", "restore", *flags)


def read_row_counts() -> dict[str, int]:
    """Returns the row count of each readable volume."""
    arguments = ("SELECT count(*) FROM job", "--remote", "--json")
    results = {name: run_lazypage("sql", name, *arguments) for name in VOLUMES + FORKS}
    return {
        name: json.loads(result.stdout)["rows"][0][0]
        for name, result in results.items()
        if not result.returncode
    }


def check_restore(label: str, source: Path, expected_exit_code: int, *flags: str) -> dict[str, int]:
    """Restores `source` into a new cluster with `--allow-damaged`, and returns the row counts."""
    standby = Cluster("--shards", 2)
    result = run_restore(source)
    check_result(f"{label}: the flag is needed", result.returncode == 1, describe_exit(result))
    if flags:
        result = run_restore(source, "--allow-damaged")
        check_result(
            f"{label}: {flags[0]} is needed", flags[0] in result.stdout + result.stderr, result
        )
    for attempt in ("first", "repeated"):
        result = run_restore(source, "--allow-damaged", *flags)
        is_expected = result.returncode == expected_exit_code
        check_result(f"{label}: the {attempt} exit code", is_expected, describe_exit(result))
    revocations = run_lazypage("device", "list-revoked").stdout
    check_result(f"{label}: the device stays revoked", "stolen" in revocations, revocations)
    row_counts = read_row_counts()
    for name in sorted({*VOLUMES, *FORKS} - row_counts.keys()) if row_counts else []:
        result = run_lazypage("volume", "create", name)
        check_result(
            f"{label}: {name} can be created", not result.returncode, describe_exit(result)
        )
    result = run_lazypage("backup", "release", "--source", source.as_uri())
    check_result(f"{label}: the release", not result.returncode, describe_exit(result))
    result = run_backup(standby.create_path())
    check_result(f"{label}: the next backup", not result.returncode, describe_exit(result))
    standby.run_command("down")
    return row_counts


primary = Cluster("--shards", 2)
for volume, fork in zip(VOLUMES, FORKS, strict=True):
    get_json("volume", "create", volume)
    get_json("sql", volume, "CREATE TABLE job AS SELECT 'first' AS name", "--remote")
    get_json("volume", "fork", volume, fork)
get_json("device", "revoke", "stolen")

repaired_target = primary.create_path()
runner = start_backup(repaired_target)
for state_path in repaired_target.glob(f"states/{1:016x}-*"):
    flip_bit(state_path)
last_point_count = count_points(repaired_target) + MAX_ROUND_COUNT
assert wait_until(lambda: count_points(repaired_target) > last_point_count, 200)
runner.kill()

target = primary.create_path()
assert run_backup(target).returncode == 0
first_states = list_blobs(target, is_state=True)
get_json("sql", VOLUMES[0], "INSERT INTO job VALUES ('second')", "--remote")
assert run_backup(target).returncode == 0
second_states = [path for path in list_blobs(target, is_state=True) if path not in first_states]
revocation_paths = list_blobs(target, is_state=False)
primary.run_command("down")
first_counts = dict.fromkeys(VOLUMES + FORKS, 1)
second_counts = first_counts | {VOLUMES[0]: 2}

standby = Cluster("--shards", 2)
result = run_restore(repaired_target)
check_result("a running backup replaces its states", not result.returncode, describe_exit(result))
standby.run_command("down")

counts = check_restore("all lists", copy_target(*revocation_paths), 0, "--revoked-device", "stolen")
check_result("all lists: every commit is restored", counts == second_counts, counts)
counts = check_restore("newest states", copy_target(*second_states), 0)
check_result("newest states: the earlier ones are restored", counts == first_counts, counts)
counts = check_restore("only base", copy_target(first_states[0]), 1)
is_partial = 0 < len(counts) < len(second_counts) and counts.items() <= second_counts.items()
check_result("only base: the other shard is restored", is_partial, counts)
exit_with_status()
