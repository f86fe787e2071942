"""Input: an export and an import on a slow link, so that one range takes longer than `--timeout`
while it makes steady progress. The nodes then get a rolling restart.
Expected: both succeed, as they do without the restart, or with an early restart (O3, R1).
Fault: `Admin::send_request` starts its deadline with the request and never extends it, so the first
transient error after `--timeout` is final.
"""

import sqlite3
import time

from support import Relay, check_result, describe_exit, exit_with_status, run_lazypage, start_call
from support.deployment import Deployment

TIMEOUT_SECONDS = 8

deployment = Deployment()
assert deployment.start_machines("--bootstrap")
source_path = deployment.create_path()
connection = sqlite3.connect(source_path)
connection.executescript("CREATE TABLE photo(data); INSERT INTO photo VALUES (randomblob(3000000))")
connection.close()
deployment.run_client("import", source_path, "jobs", check=True)
relay = Relay(deployment)
flags = ("--config", relay.write_config(), f"--timeout={TIMEOUT_SECONDS}s")


def run_transfers(volume: str, restart_delay: float | None) -> dict[str, str]:
    """Returns the exit status of an export, and of a concurrent import to `volume`."""
    relay.bytes_per_second = 200_000
    calls = {
        "export": start_call(run_lazypage, "export", "jobs", deployment.create_path(), *flags),
        "import": start_call(run_lazypage, "import", source_path, volume, *flags),
    }
    if restart_delay is not None:
        time.sleep(restart_delay)
        relay.bytes_per_second = 50_000
        for machine_id in deployment.base_ports:
            deployment.stop_machines(machine_id)
            deployment.start_machine(machine_id)
            assert deployment.wait_until_ready()
        relay.bytes_per_second = None
    return {name: describe_exit(call.result()[0]) for name, call in calls.items()}


for control_volume, control_delay in (("no-restart", None), ("early-restart", 1)):
    control = run_transfers(control_volume, control_delay)
    assert all(status.startswith("exit 0") for status in control.values()), control
for command, status in run_transfers("late-restart", TIMEOUT_SECONDS + 1).items():
    check_result(f"the {command} survives a rolling restart", status.startswith("exit 0"), status)
exit_with_status()
