"""Input: a device of release 0.2.0 pins a query, commits a write to its table and goes offline,
so its snapshot precedes that commit. It is upgraded, and reads the pinned query offline.
Expected: the read shows the write, as it did under 0.2.0 (F3, L2, L3).
270b0c88: after a `script` write, the read fails with `NotResident` until the device is online.
"""

import os
import subprocess
import sys

import lazypage
from support import capture_error, check_result, exit_with_status
from support.deployment import Deployment, get_release_directory

QUERY = "SELECT status FROM job WHERE id = 1"
UPDATE = "UPDATE job SET status = 'done' WHERE "
DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, mode, query, update = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, f"{directory}-office") as office:
    office.sync()
    office.execute('''CREATE TABLE note(body);
        CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open')''')
    with client.open_replica(volume, directory) as device:
        device.pin_query("job", query)
        device.sync()
        office.execute("INSERT INTO note VALUES ('unrelated')")
        commit = device.execute(update, mode=mode)
        device.set_offline(True)
with client.open_replica(volume, directory) as device:
    device.set_offline(True)
    assert device.get_status().lsn < commit.lsn
    assert device.query(query).rows == [("done",)]
"""
release_directory = get_release_directory().with_name("release-0.2.0")
deployment = Deployment(executable=release_directory / "lazypage")


def run_device(volume, mode, environment, condition="id = 1"):
    arguments = [volume, deployment.directory / volume, mode, QUERY, UPDATE + condition]
    subprocess.run([sys.executable, "-c", DEVICE_PROGRAM, *arguments], env=environment, check=True)


def check_offline_read(name, volume):
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as device:
        device.set_offline(True)
        result, error = capture_error(device.query, QUERY)
        check_result(name, not error and result.rows == [("done",)], error or result.rows)


assert deployment.start_machines("--bootstrap")
old_environment = os.environ | {"PYTHONPATH": str(release_directory / "packages")}
run_device("old-checked", "checked", old_environment)
run_device("old-script", "script", old_environment)
run_device("old-search", "script", old_environment, "status = 'open'")
deployment.upgrade_servers()
run_device("new-script", "script", os.environ)
check_offline_read("control: a script write of this release", "new-script")
check_offline_read("control: a checked write of 0.2.0", "old-checked")
check_offline_read("a script write of 0.2.0", "old-script")
with lazypage.Client().open_replica("old-search", deployment.directory / "old-search") as replica:
    replica.set_offline(True)
    _, read_error = capture_error(replica.query, QUERY)
    is_refused = isinstance(read_error, lazypage.NotResidentError)
    check_result(
        "a write whose commit may have changed other rows is not shown", is_refused, read_error
    )
exit_with_status()
