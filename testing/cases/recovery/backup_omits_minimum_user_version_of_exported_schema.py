"""Input: `back-up-volumes` has listed the volumes, and has not yet exported the last one. The
operator runs `volume require-user-version V 2` on it, and then a migration that converts hours to
minutes. The backup exits 0, and is restored into a new cluster. A version 1 application writes.
Expected: a backup that contains the migration also contains the minimum that preceded it, so the
write gets SchemaOutdated (O18, W13). A backup that exits nonzero is also correct.
bb9feb3: deploy/back-up-volumes reads the settings of all volumes once, before the first export. The
restored volume has the migrated content without a minimum, a state that never existed, and the
outdated write stores hours in the column of minutes.
"""

import os
import signal
import subprocess
from pathlib import Path

from support import EXECUTABLE, check_result, exit_with_status
from support.deployment import Deployment

LEADING_VOLUME_COUNT = 12
SCRIPT_DIRECTORY = Path("deploy").resolve()
os.environ["PATH"] = f"{EXECUTABLE.parent}:{os.environ['PATH']}"


def migrate_volume(deployment: Deployment, volume: str) -> None:
    deployment.run_client("volume", "require-user-version", volume, 2, check=True)
    migration = "UPDATE job SET duration = duration * 60; PRAGMA user_version = 2"
    assert deployment.run_sql(volume, migration, "--user-version=2") == []


source = Deployment()
assert source.start_machines("--bootstrap")
for index in range(LEADING_VOLUME_COUNT):
    source.run_client("volume", "create", f"a{index}", check=True)
for volume in ("control", "migrated_during_backup"):
    source.run_client("volume", "create", volume, check=True)
    setup = "CREATE TABLE job(duration); INSERT INTO job VALUES (2); PRAGMA user_version = 1"
    assert source.run_sql(volume, setup) == []
migrate_volume(source, "control")

backup_directory = source.create_path()
command = [SCRIPT_DIRECTORY / "back-up-volumes", backup_directory]
backup = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
assert backup.stdout and backup.stdout.readline().startswith("exported ")
backup.send_signal(signal.SIGSTOP)  # The pause replaces the export of a large volume.
try:
    migrate_volume(source, "migrated_during_backup")
finally:
    backup.send_signal(signal.SIGCONT)
backup.communicate(timeout=60)
source.kill_machines()
if backup.returncode:
    check_result("the backup reports its failure", True, f"exit {backup.returncode}")
    exit_with_status()

target = Deployment()
assert target.start_machines("--bootstrap")
command = [SCRIPT_DIRECTORY / "restore-volumes", backup_directory]
subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
for volume in ("control", "migrated_during_backup"):
    restored_rows = target.run_sql(volume, "SELECT duration FROM job")
    flags = ("--mode=script", "--user-version=1")
    outcome = target.run_sql(volume, "UPDATE job SET duration = 3", *flags)
    rows = target.run_sql(volume, "SELECT duration FROM job")
    check_result(
        f"{volume}: a version 1 write does not change the migrated rows",
        restored_rows == [[2]] or (rows == [[120]] and "SchemaOutdated" in outcome),
        f"restored {restored_rows}, the write gave {outcome}, then {rows}",
    )
exit_with_status()
