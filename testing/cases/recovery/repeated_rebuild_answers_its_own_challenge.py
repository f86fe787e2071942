"""Input: all nodes are lost and bootstrapped again. `cluster rebuild` is interrupted with SIGTERM during its 6 s
wait for a running owner, and is repeated at once.
Expected: a rebuild can be repeated (O14), and is refused only on the prefix of a running cluster (O15).
bb9feb3: the interrupted request still takes over the storage, and the new owner then answers the challenge of
the second one. That exits 1: "the cluster that owns the object storage is running; stop it, or pass --force".
No other cluster exists, and a third run succeeds.
"""

import signal
import subprocess
import time

from support import (
    EXECUTABLE,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    start_s3_mock,
    wait_until,
)
from support.deployment import Deployment

s3_mock = start_s3_mock()
deployment = Deployment(s3_mock=s3_mock)
assert deployment.start_machines("--bootstrap")
get_json("volume", "create", "jobs")
get_json("gc", "jobs")  # Stores a checkpoint.

for label, is_interrupted in (("control, one run", False), ("interrupted and repeated", True)):
    deployment.stop_machines()
    deployment.move_node_directories()
    for machine_id in deployment.base_ports:
        deployment.start_machine(machine_id, "--bootstrap")
    if is_interrupted:
        process = subprocess.Popen(
            [EXECUTABLE, "cluster", "rebuild", "--old-cluster-is-stopped"],
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: any("/challenges/" in name for name in list(s3_mock.objects)))
        time.sleep(4)
        process.send_signal(signal.SIGTERM)
        process.wait()
    result = deployment.run_client("cluster", "rebuild", "--old-cluster-is-stopped")
    check_result(f"{label}: the rebuild succeeds", result.returncode == 0, describe_exit(result))
exit_with_status()
