"""Input: while `back-up-volumes` exports a volume, the operator migrates it to `user_version` 2 and
then runs `volume require-user-version V 2`. The backup is restored into a new cluster. The control
volume is migrated before the backup.
Expected: the restored schema and minimum existed together, so a write for the restored schema
commits (O16, O18, W13). A backup that exits nonzero is also correct.
6876c5a: the script reads the minimum after the export. The restored volume has schema 1 with
minimum 2: it refuses version 1 writes, and accepts minutes in its column of hours. bb9feb3 passes.
"""

import os
import subprocess
from pathlib import Path

from support import EXECUTABLE, check_result, exit_with_status, get_json, wait_until
from support.deployment import Deployment

SCRIPT_DIRECTORY = Path("deploy").resolve()
VOLUMES = ("control", "migrated_during_export")
# Delays one export until the file `resume` exists, as the size of a large volume would.
WRAPPER_SOURCE = f"""#!/bin/bash
if [[ "$*" == export*migrated_during_export* ]]; then
  touch "$(dirname "$0")/started"
  until [ -e "$(dirname "$0")/resume" ]; do sleep 0.05; done
fi
exec "{EXECUTABLE}" "$@"
"""


def migrate_volume(deployment: Deployment, volume: str) -> None:
    migration = "UPDATE job SET duration = duration * 60; PRAGMA user_version = 2"
    assert deployment.run_sql(volume, migration) == []
    deployment.run_client("volume", "require-user-version", volume, 2, check=True)


source = Deployment()
assert source.start_machines("--bootstrap")
for volume in VOLUMES:
    source.run_client("volume", "create", volume, check=True)
    setup = "CREATE TABLE job(duration); INSERT INTO job VALUES (2); PRAGMA user_version = 1"
    assert source.run_sql(volume, setup) == []
migrate_volume(source, "control")

(wrapper_directory := source.create_path()).mkdir()
(wrapper_directory / "lazypage").write_text(WRAPPER_SOURCE)
(wrapper_directory / "lazypage").chmod(0o755)
os.environ["PATH"] = f"{wrapper_directory}:{os.environ['PATH']}"
backup_directory = source.create_path()
backup = subprocess.Popen([SCRIPT_DIRECTORY / "back-up-volumes", backup_directory])
assert wait_until((wrapper_directory / "started").exists)
migrate_volume(source, "migrated_during_export")
(wrapper_directory / "resume").touch()
if backup.wait(timeout=60):
    backup_directory = source.create_path()
    subprocess.run([SCRIPT_DIRECTORY / "back-up-volumes", backup_directory], check=True)
source.kill_machines()

target = Deployment()
assert target.start_machines("--bootstrap")
subprocess.run([SCRIPT_DIRECTORY / "restore-volumes", backup_directory], check=True)
for volume in VOLUMES:
    [[version]] = target.run_sql(volume, "PRAGMA user_version")
    minimum = get_json("volume", "info", volume)["minimum_user_version"]
    flags = ("--mode=script", f"--user-version={version}")
    outcome = target.run_sql(volume, "UPDATE job SET duration = 3", *flags)
    check_result(
        f"{volume}: a write for the restored schema commits",
        outcome == [],
        f"user_version {version}, minimum {minimum}: {outcome}",
    )
exit_with_status()
