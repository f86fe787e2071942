"""Queues one offline write with an earlier release, and then upgrades the servers."""

import dataclasses
import json
import os
import subprocess
import sys

import lazypage
from support.deployment import Deployment, get_release_directory

DEVICE_PROGRAM = """
import json
import sqlite3
import sys
import lazypage

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[3])
client = lazypage.Client()
for volume, (setup_sql, mode, sql, concurrent_sql) in json.loads(sys.argv[2]).items():
    client.create_volume(volume)
    with client.open_replica(volume, f"{sys.argv[1]}/{volume}") as replica:
        replica.sync()
        replica.execute(setup_sql)
        replica.query("PRAGMA integrity_check")
        replica.set_offline(True)
        if mode != "extension":
            replica.execute(sql, mode=mode)
    if mode == "extension":
        uri = f"file:{volume}?vfs=lazypage&replica={sys.argv[1]}/{volume}&offline=1"
        connection = sqlite3.connect(uri, uri=True)
        connection.executescript(f"PRAGMA foreign_keys = ON; BEGIN; {sql}; COMMIT")
        connection.close()
    if concurrent_sql:
        with client.open_replica(volume, f"{sys.argv[1]}/{volume}-other") as replica:
            replica.sync()
            replica.execute(concurrent_sql)
"""


@dataclasses.dataclass
class QueuedWrite:
    setup_sql: str
    mode: str  # A write mode, or "extension" for an offline COMMIT.
    sql: str
    concurrent_sql: str = ""


def upgrade_with_writes(
    release: str, writes: dict[str, QueuedWrite]
) -> dict[str, lazypage.Replica]:
    """Returns an upgraded replica for each volume name in `writes`, before its first sync."""
    release_directory = get_release_directory().with_name(f"release-{release}")
    deployment = Deployment(executable=release_directory / "lazypage")
    assert deployment.start_machines("--bootstrap")
    encoded = json.dumps({volume: dataclasses.astuple(write) for volume, write in writes.items()})
    extension_path = release_directory / "liblazypage_sqlite.so"
    subprocess.run(
        [sys.executable, "-c", DEVICE_PROGRAM, deployment.directory, encoded, extension_path],
        env={**os.environ, "PYTHONPATH": str(release_directory / "packages")},
        check=True,
        timeout=60,
    )
    deployment.upgrade_servers()
    client = lazypage.Client()
    return {volume: client.open_replica(volume, deployment.directory / volume) for volume in writes}
