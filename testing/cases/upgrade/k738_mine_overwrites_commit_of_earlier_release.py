"""Input: with release 0.4.0, a device's edit of a status is refused, and the device commits a newer status. The device is
upgraded, and keeps mine. In the control, it commits the newer status after the upgrade. After an unrelated commit
with release 0.4.0, mine must store the older status.
Expected: the newer status stays, or mine fails. Only a force or a supplied value replaces it (resolve-conflicts.md).
Fault: the replica has no stored assignments, which counts as having made none. Mine stores the older status.
"""

import os
import subprocess
import sys

from support import Cluster, capture_error, check_result, exit_with_status
from support.deployment import get_release_directory

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    INSERT INTO job VALUES (1, 'open');"""
NEWER_SQL = "UPDATE job SET status = 'newer' WHERE id = 1"
DEVICE_PROGRAM = """
import sys
import lazypage

client, (volume, directory, *newer_writes) = lazypage.Client(), sys.argv[1:]
with client.open_replica(volume, directory) as replica:
    replica.sync()
    replica.query("SELECT * FROM job")
    replica.queue_script("UPDATE job SET status = 'older' WHERE id = 1")
    client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 1")
    assert replica.sync().conflicts
    for sql in newer_writes:
        replica.execute(sql, mode="checked")
"""

cluster = Cluster("--shards", 1)
package_directory = get_release_directory().with_name("release-0.4.0") / "packages"
assert package_directory.is_dir(), package_directory
for name, earlier_writes, later_writes, expected in (
    ("control: after the upgrade", [], [NEWER_SQL], "newer"),
    ("before the upgrade", [NEWER_SQL], [], "newer"),
    ("an unrelated commit", ["INSERT INTO job VALUES (2, 'open')"], [], "older"),
):
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    subprocess.run(
        [sys.executable, "-c", DEVICE_PROGRAM, volume, directory, *earlier_writes],
        env={**os.environ, "PYTHONPATH": str(package_directory)},
        check=True,
        timeout=30,
    )
    device = cluster.client.open_replica(volume, directory)
    for sql in later_writes:
        device.execute(sql, mode="checked")
    [conflict] = device.list_conflicts()
    capture_error(device.resolve_conflict, conflict, "mine")
    device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
    check_result(name, rows == [(expected,)], rows)
exit_with_status()
