"""Input: on release 0.4.0, a contractor has a token for forks of customer a's volume. The forks are deleted or purged.
After the upgrade and `finish-upgrade`, their names are used for customer b. In the control, the name was
that of an imported or created volume.
Expected (K584, "Reused names" in security.md): a volume that is created at cluster version 5 with the name of a
deleted one refuses the earlier tokens.
Fault: release 0.4.0 recorded a fork's deletion on its parent's shard. Only the name's home shard is asked.
"""

import json
import subprocess

from support import (
    EXECUTABLE,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
)
from support.deployment import get_release_directory
from support.zones import ZonedDeployment

EARLIER_EXECUTABLE = get_release_directory().with_name("earlier-commit") / "lazypage"
SETUP_SQL = "CREATE TABLE invoice AS SELECT '{}' AS customer"
FORK_NAMES = [f"staging-{number}" for number in range(6)]


def run_earlier_client(*arguments: str) -> dict:
    command = [EARLIER_EXECUTABLE, "--json", *arguments]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def restart_machines() -> None:
    deployment.stop_machines(*deployment.base_ports)
    deployment.executable = EXECUTABLE
    assert deployment.start_machines(timeout=90)


deployment = ZonedDeployment(shard_count=3, executable=EARLIER_EXECUTABLE)
assert deployment.start_machines("--bootstrap", timeout=90)
for volume in ("jobs", "trial"):
    run_earlier_client("volume", "create", volume)
    run_earlier_client("sql", volume, "--remote", SETUP_SQL.format("a"))
for name in FORK_NAMES:
    run_earlier_client("volume", "fork", "jobs", name)
names = ["trial", *FORK_NAMES]
flags = [f"--volume={name}" for name in names]
token = run_earlier_client("token", "create", *flags, "--access=read")["token"]
for index, name in enumerate(names):
    run_earlier_client("volume", "delete", name, *(["--purge"] if index % 2 else []))

restart_machines()
get_json("cluster", "finish-upgrade")
# Each node learns the new version with its next heartbeat, or at its start.
restart_machines()
for index, name in enumerate(names):
    get_json("volume", "create", name)
    get_json("sql", name, "--remote", SETUP_SQL.format("b"))
    arguments = ("sql", name, "--remote", "SELECT * FROM invoice")
    result = run_lazypage(*arguments, environment={"LAZYPAGE_TOKEN": token})
    label = f"{'purged' if index % 2 else 'deleted'} fork {name}" if index else "control: no fork"
    check_result(label, "PermissionDenied" in result.stderr, describe_exit(result))
exit_with_status()
