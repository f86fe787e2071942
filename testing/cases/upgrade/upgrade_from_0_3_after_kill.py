"""Input: devices of release 0.3.0 queue writes of every kind, and they and the servers are killed.
Copies of the devices have already committed their first writes. The servers are upgraded, the old
program tries to sync, and then the devices are upgraded.
Expected: the old program gets `UnsupportedVersion` and keeps its outbox. After the upgrade, every
write is applied exactly once, and an old read token still detects a change.
"""

import os
import signal
import subprocess
import sys
from functools import partial

import lazypage
from support import capture_error, check_result, exit_with_status
from support.deployment import Deployment, get_release_directory

MODES = ("strict", "checked", "script")
QUERY = "SELECT status FROM job WHERE id = 1"
QUEUE_WRITES = """
import os, shutil, signal, sys
import lazypage

mode, directory, query = sys.argv[1:]
client = lazypage.Client()
client.create_volume(mode)

def queue_writes(device, label):
    device.set_offline(True)
    insert = "INSERT INTO note VALUES (?, ?)"
    device.execute(insert, (f"{label} small", b"x"), mode=mode)
    device.execute(insert, (f"{label} parameter", os.urandom(100_000)), mode=mode)
    literal = os.urandom(40_000).hex()
    device.execute(f"INSERT INTO note VALUES ('{label} sql', x'{literal}')", mode=mode)

with client.open_replica(mode, directory) as device:
    device.sync()
    device.execute('''CREATE TABLE note(label, body);
        CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open')''')
    device.query("SELECT * FROM note")
    token = device.query(query).read_token
    queue_writes(device, "sent")
shutil.copytree(directory, f"{directory}-copy")
with client.open_replica(mode, f"{directory}-copy") as copy:
    copy.sync()
    assert not copy.list_outbox()
device = client.open_replica(mode, directory)
queue_writes(device, "unsent")
device.execute("UPDATE job SET status = 'done'", mode=mode, based_on=token)
print(token, flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""
SYNC = """
import sys
import lazypage

with lazypage.Client().open_replica(*sys.argv[1:3]) as device:
    try:
        device.sync()
    except lazypage.Error as error:
        print(error.kind, *(entry.state for entry in device.list_outbox()))
"""
release_directory = get_release_directory().with_name("release-0.3.0")
deployment = Deployment(executable=release_directory / "lazypage")


def run_old_program(source: str, mode: str, expected_code: int) -> str:
    environment = os.environ | {"PYTHONPATH": str(release_directory / "packages")}
    command = [sys.executable, "-c", source, mode, deployment.directory / mode, QUERY]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == expected_code, result.stderr
    return result.stdout.strip()


assert deployment.start_machines("--bootstrap")
tokens = {mode: run_old_program(QUEUE_WRITES, mode, -signal.SIGKILL) for mode in MODES}
deployment.kill_machines()
deployment.upgrade_servers()
sizes = {"parameter": 100_000, "small": 1, "sql": 40_000}
expected_rows = [[f"{label} {kind}", sizes[kind]] for label in ("sent", "unsent") for kind in sizes]
for mode, token in tokens.items():
    output = run_old_program(SYNC, mode, 0)
    check_result(f"{mode}: the old program", output == "UnsupportedVersion" + 7 * " queued", output)
    with lazypage.Client().open_replica(mode, deployment.directory / mode) as device:
        device.sync()
        check_result(f"{mode}: the outbox is empty", not device.list_outbox(), device.list_outbox())
        rows = deployment.run_sql(mode, "SELECT label, length(body) FROM note ORDER BY 1")
        check_result(f"{mode}: each insert is applied once", rows == expected_rows, rows)
        statement = {"sql": "UPDATE job SET status = 'billed'", "based_on": token}
        _, error = capture_error(partial(device.execute, **statement))
        check_result(f"{mode}: the old token follows the device's own write", not error, error)
        device.execute("UPDATE job SET status = 'closed'")
        _, error = capture_error(partial(device.execute, **statement))
        check_result(
            f"{mode}: it detects another", isinstance(error, lazypage.ConflictError), error
        )
exit_with_status()
