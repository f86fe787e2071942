"""Input: a cluster of the earlier commit is upgraded. Before `finish-upgrade`, its volumes are written,
deleted, created again, forked and undeleted. It is rolled back, upgraded again, and finished.
Expected: the earlier servers read everything that the later ones have stored. After `finish-upgrade`,
a name that was deleted before the upgrade refuses its old token, and other tokens keep working.
"""

import json
import subprocess
from pathlib import Path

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


def run_earlier_client(*arguments: str) -> dict:
    command = [EARLIER_EXECUTABLE, "--json", *arguments]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def restart_machines(executable: Path) -> None:
    deployment.executable = executable
    for machine_id in deployment.base_ports:
        deployment.stop_machines(machine_id)
        deployment.start_machine(machine_id)
        assert deployment.wait_until_ready(timeout=60) and deployment.wait_for_stores()


def query_with_token(volume: str) -> subprocess.CompletedProcess[str]:
    environment = {"LAZYPAGE_TOKEN": token}
    return run_lazypage("sql", volume, "--remote", "SELECT 1", environment=environment)


deployment = ZonedDeployment(shard_count=3, executable=EARLIER_EXECUTABLE)
assert deployment.start_machines("--bootstrap", timeout=90)
for volume in ("jobs", "trial"):
    run_earlier_client("volume", "create", volume)
    run_earlier_client("sql", volume, "--remote", "CREATE TABLE job AS SELECT 1 AS id")
run_earlier_client("volume", "delete", "trial", "--purge")
token = run_earlier_client("token", "create", "--volume=jobs", "--volume=trial", "--access=read")[
    "token"
]

restart_machines(EXECUTABLE)
get_json("sql", "jobs", "--remote", "INSERT INTO job VALUES (2)")
for name in ("first", "second", "third"):
    for arguments in (
        ("fork", "jobs", name),
        ("delete", name),
        ("create", name),
        ("delete", name, "--purge"),
        ("undelete", name),
    ):
        get_json("volume", *arguments)
get_json("gc", "jobs")
restart_machines(EARLIER_EXECUTABLE)
for volume in ("jobs", "first", "second", "third"):
    rows = run_earlier_client("sql", volume, "--remote", "SELECT id FROM job")["rows"]
    check_result(f"{volume} is readable after the rollback", rows == [[1], [2]], rows)

restart_machines(EXECUTABLE)
get_json("cluster", "finish-upgrade")
# Each node learns the new version with its next heartbeat, or at its start.
restart_machines(EXECUTABLE)
get_json("volume", "create", "trial")
result = query_with_token("jobs")
check_result("the earlier token opens its volume", result.returncode == 0, describe_exit(result))
result = query_with_token("trial")
check_result(
    "it does not open a successor", "PermissionDenied" in result.stderr, describe_exit(result)
)
exit_with_status()
