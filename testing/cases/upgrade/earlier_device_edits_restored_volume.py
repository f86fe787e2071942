"""Input: a cluster of release 0.4.0 has two volumes. One was deleted, and imported again from its export
with `--restore`. A device of 0.4.0 reads a row of each, and queues an edit with that read token. The machines are
upgraded in turn. The device syncs, and then reads and updates a row in a DB-API transaction. Nobody else writes.
Expected: every edit commits, as CHANGELOG.md states for devices and read tokens of 0.4.0. The controls are
the volume that was never restored, and the same edits before the upgrade.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from support import EXECUTABLE, check_result, exit_with_status
from support.deployment import get_release_directory
from support.zones import ZonedDeployment

EARLIER_DIRECTORY = get_release_directory().with_name("release-0.4.0")
DEVICE_PROGRAM = """
import json
import sys
import lazypage

step, volume, directory = sys.argv[1:]
errors = []
with lazypage.Client().open_replica(volume, directory) as replica:
    if step == "queue":
        _, screen = replica.sync_and_query("SELECT status FROM job WHERE id = 1")
        replica.set_offline(True)
        replica.execute("UPDATE job SET status = status || '+' WHERE id = 1", based_on=screen.read_token)
    elif step == "upload":
        errors = [str(write.error) for write in replica.sync().conflicts]
    else:
        replica.sync()
        connection = lazypage.Connection(replica)
        try:
            (status,) = connection.execute("SELECT status FROM job WHERE id = 2").fetchone()
            connection.execute("UPDATE job SET status = ? WHERE id = 2", (status + "+",))
            connection.commit()
        except lazypage.Error as error:
            errors = [f"{error.kind}: {error}"]
print(json.dumps(errors))
"""


def run_earlier_client(*arguments: str | Path) -> None:
    subprocess.run([EARLIER_DIRECTORY / "lazypage", *arguments], capture_output=True, check=True)


def run_device(step: str, volume: str) -> list[str]:
    """Returns the errors of the device's writes."""
    directory = deployment.create_path() if step == "transaction" else deployment.directory / volume
    output = subprocess.check_output(
        [sys.executable, "-c", DEVICE_PROGRAM, step, volume, directory],
        env={**os.environ, "PYTHONPATH": str(EARLIER_DIRECTORY / "packages")},
    )
    return json.loads(output)


deployment = ZonedDeployment(executable=EARLIER_DIRECTORY / "lazypage")
assert deployment.start_machines("--bootstrap", timeout=90)
for name in ("plain", "restored"):
    run_earlier_client("volume", "create", name)
    setup_sql = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
        INSERT INTO job VALUES (1, 'open'), (2, 'open')"""
    run_earlier_client("sql", name, setup_sql, "--remote")
run_earlier_client("export", "restored", export_path := deployment.create_path())
run_earlier_client("volume", "delete", "restored")
run_earlier_client("import", "--restore", export_path, "restored")
for name in ("plain", "restored"):
    for step in ("queue", "upload", "transaction", "queue"):
        errors = run_device(step, name)
        assert not errors, f"the control {step} of {name} fails before the upgrade: {errors}"

deployment.executable = EXECUTABLE
for machine_id in deployment.base_ports:
    deployment.stop_machines(machine_id)
    deployment.start_machine(machine_id)
    assert deployment.wait_until_ready(timeout=60) and deployment.wait_for_stores()
for name, prefix in (("plain", "control: "), ("restored", "")):
    for step in ("upload", "transaction", "transaction"):
        errors = run_device(step, name)
        check_result(f"{prefix}the {step} on the {name} volume commits", not errors, errors)
exit_with_status()
