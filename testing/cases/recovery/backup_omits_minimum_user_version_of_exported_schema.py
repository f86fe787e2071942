"""Input: while a backup copies objects, one volume gets `volume require-user-version V 2` and then a
migration from hours to minutes. Another gets both in the other order. The backup is restored.
Expected: each restored schema and minimum existed together (O16, O18, W13). So a write for the
restored schema commits, and a version 1 write does not change migrated rows.
Fault: the backup scripts of 0.3.0 read the minimum and the content at different times.
"""

import threading

from support import (
    S3Handler,
    check_result,
    exit_with_status,
    get_json,
    run_lazypage,
    start_call,
    start_s3_mock,
)
from support.deployment import Deployment

VOLUMES = ("control", "minimum_first", "migration_first")
put_started, puts_enabled = threading.Event(), threading.Event()


class DelayingHandler(S3Handler):
    """Delays the puts of the backup, as large objects do."""

    def do_PUT(self) -> None:
        put_started.set()
        puts_enabled.wait()
        self.handle_request()


def migrate_volume(volume: str) -> None:
    if volume != "migration_first":
        get_json("volume", "require-user-version", volume, 2)
    migration = "UPDATE job SET duration = duration * 60; PRAGMA user_version = 2"
    assert source.run_sql(volume, migration, "--user-version=2") == []
    get_json("volume", "require-user-version", volume, 2)


def run_backup_command(*arguments: str) -> None:
    environment = {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{bucket.server_port}",
        "AWS_REGION": "test",
        "AWS_ACCESS_KEY_ID": "dummy",
        "AWS_SECRET_ACCESS_KEY": "dummy",
    }
    run_lazypage("backup", *arguments, "s3://bucket/backup", environment=environment, check=True)


bucket = start_s3_mock()
bucket.RequestHandlerClass = DelayingHandler
source = Deployment()
assert source.start_machines("--bootstrap")
for volume in VOLUMES:
    get_json("volume", "create", volume)
    setup = "CREATE TABLE job(duration); INSERT INTO job VALUES (2); PRAGMA user_version = 1"
    assert source.run_sql(volume, setup) == []
migrate_volume("control")
get_json("gc", "control")

backup = start_call(run_backup_command, "run", "--once", "--target")
assert put_started.wait(60)
for volume in VOLUMES[1:]:
    migrate_volume(volume)
puts_enabled.set()
backup.result(60)
source.kill_machines()

target = Deployment()
assert target.start_machines("--bootstrap")
run_backup_command("restore", "--old-cluster-is-stopped", "--source")
for volume in VOLUMES:
    [[version]] = target.run_sql(volume, "PRAGMA user_version")
    outcomes = [
        target.run_sql(volume, "UPDATE job SET duration = 3", "--mode=script", flag)
        for flag in ("--user-version=1", f"--user-version={version}")
    ]
    check_result(
        f"{volume}: only a write for the restored schema commits",
        outcomes[1] == [] and (version == 1 or "SchemaOutdated" in outcomes[0]),
        f"user_version {version}: {outcomes}",
    )
exit_with_status()
