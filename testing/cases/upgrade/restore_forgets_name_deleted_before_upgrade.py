"""Input: a cluster of release 0.4.0 is backed up. It then creates a volume, issues a token for it, deletes
it, and is backed up again. This release restores the earlier point with `--at`, and creates a volume with that name.
Expected: the new volume refuses the token, since the newest point shows the name. In the controls, the volume
is not deleted, or the newest point is restored.
"""

import datetime
import json
import shutil
import subprocess
from pathlib import Path

from support import (
    EXECUTABLE,
    check_result,
    create_token,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
)
from support.deployment import Deployment, get_release_directory

EARLIER_EXECUTABLE = get_release_directory().with_name("release-0.4.0") / "lazypage"
EXIT_PERMISSION_DENIED = 7


def run_earlier_client(*arguments: str | Path) -> dict:
    command = [EARLIER_EXECUTABLE, "--json", *arguments]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


deployment = Deployment(executable=EARLIER_EXECUTABLE)
assert deployment.start_machines("--bootstrap", timeout=90)
target = deployment.create_path().as_uri()
run_earlier_client("backup", "run", "--once", "--target", target)
first_time = datetime.datetime.now(datetime.UTC).isoformat()
tokens = {}
for name in ("kept", "deleted", "purged"):
    run_earlier_client("volume", "create", name)
    run_earlier_client("sql", name, "CREATE TABLE job(name)", "--remote")
    tokens[name] = create_token(name, "write")
run_earlier_client("volume", "delete", "deleted")
run_earlier_client("volume", "delete", "purged", "--purge")
run_earlier_client("backup", "run", "--once", "--target", target)

for flags, names in (((), ("deleted", "purged")), (("--at", first_time), tuple(tokens))):
    deployment.kill_machines()
    shutil.rmtree(deployment.directory / "data")
    deployment.executable = EXECUTABLE
    assert deployment.start_machines("--bootstrap", timeout=90)
    get_json("backup", "restore", "--source", target, "--old-cluster-is-stopped", *flags)
    for name in names:
        get_json("volume", "create", name)
        get_json("sql", name, "CREATE TABLE secret AS SELECT 'other customer'", "--remote")
        environment = {"LAZYPAGE_TOKEN": tokens[name]}
        result = run_lazypage(
            "sql", name, "SELECT * FROM secret", "--remote", environment=environment
        )
        is_refused = result.returncode == EXIT_PERMISSION_DENIED
        if not flags or name == "kept":
            assert is_refused, f"the control {name} {flags} fails: {describe_exit(result)}"
        else:
            check_result(f"the {name} volume's token is refused", is_refused, describe_exit(result))
exit_with_status()
