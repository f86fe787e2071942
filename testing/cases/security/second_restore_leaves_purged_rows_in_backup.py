"""Input: a backup is restored, and the new cluster continues in that target and stores a row. A third
cluster then restores the first point with `--at`, continues in the target, and releases all holds.
Expected: once the second cluster's points have expired, the target no longer has that row.
Fault: that depends on the order of the two clusters' random generations, so the sequence is repeated.
"""

import datetime
import os
import shutil
import time
from pathlib import Path

from support import check_result, exit_with_status, get_json
from support.deployment import Deployment

ATTEMPT_COUNT = 3


def replace_cluster() -> None:
    deployment.kill_machines()
    shutil.rmtree(deployment.directory / "data")
    assert deployment.start_machines("--bootstrap", timeout=90)


def store_row(volume: str) -> bytes:
    """Creates `volume` with one flushed row, and returns the row's value."""
    value = os.urandom(3000)
    get_json("volume", "create", volume)
    get_json("sql", volume, f"CREATE TABLE secret AS SELECT x'{value.hex()}'", "--remote")
    get_json("gc", volume)
    return value[1000:1032]


def run_backup(*flags: str) -> None:
    get_json("backup", "run", "--once", "--target", target.as_uri(), *flags)


def run_restore(*flags: str) -> None:
    get_json("backup", "restore", "--source", target.as_uri(), "--old-cluster-is-stopped", *flags)
    run_backup()
    get_json("backup", "release", "--source", target.as_uri())


def find_files(value: bytes) -> list[Path]:
    return [path for path in target.rglob("*") if path.is_file() and value in path.read_bytes()]


deployment = Deployment()
assert deployment.start_machines("--bootstrap", timeout=90)
for attempt_index in range(ATTEMPT_COUNT):
    if attempt_index:
        replace_cluster()
    target = deployment.create_path()
    store_row("first")
    run_backup()
    first_time = datetime.datetime.now(datetime.UTC).isoformat()
    replace_cluster()
    run_restore()
    second_value = store_row("second")
    run_backup()
    assert find_files(second_value)
    get_json("volume", "delete", "second", "--purge")
    run_backup()
    replace_cluster()
    run_restore("--at", first_time)
    third_value = store_row("third")
    run_backup()
    assert find_files(third_value)
    for _ in range(3):
        time.sleep(1.1)
        get_json("sql", "third", "INSERT INTO secret VALUES (1)", "--remote")
        get_json("gc", "third")
        run_backup("--retention", "1s")
    assert not get_json("backup", "status", "--target", target.as_uri())["holds"]
    paths = find_files(second_value)
    check_result(f"attempt {attempt_index}: the purged row has left the backup", not paths, paths)
exit_with_status()
