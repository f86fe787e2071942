"""K1, with copies of files that are confirmed without `cluster activate`.
Input: the nodes' files are copied. The original commits a row and is stopped. The copy runs on the
same S3 prefix, to rehearse (a) the upgrade from 0.2.0 or (b) a force. The original restarts.
Expected: a cluster with new addresses or copied directories stores no checkpoint and deletes no
object (docs/internals/storage.md), so the original returns both rows (P1.2).
Fault: the copy deletes the original's checkpoint. (a) Any address is confirmed while there is no
claim, here since S3 fails for the first seconds. (b) The first directory report after a force is
trusted.
"""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support import EXECUTABLE, check_result, exit_with_status, run_lazypage
from support.deployment import Deployment, get_release_directory
from support.manual_cluster import start_s3_endpoint

RELEASE_EXECUTABLE = get_release_directory().with_name("release-0.2.0") / "lazypage"


def run_scenario(name: str, conditions: set[str]) -> None:
    s3_mock = start_s3_endpoint()
    executable = RELEASE_EXECUTABLE if "upgrade" in conditions else EXECUTABLE
    original = Deployment(s3_mock=s3_mock, executable=executable)
    assert original.start_machines("--bootstrap")
    replica_flag = f"--replica={original.create_path()}"

    def run_command(*arguments: str) -> None:
        flag = f"--config={original.client_path}"
        subprocess.run([executable, flag, *arguments], capture_output=True, check=True)

    run_command("volume", "create", "jobs")
    run_command("sql", "jobs", "CREATE TABLE job AS SELECT 1 AS id", replica_flag)
    time.sleep(9)  # The shard is idle after its checkpoint.
    copy = Deployment(s3_mock=s3_mock)
    shutil.copytree(original.directory / "keys", copy.directory / "keys", dirs_exist_ok=True)
    if "same addresses" in conditions:
        copy.base_ports = original.base_ports
    copy.initialize_cluster()
    for process in original.processes.values():
        process.send_signal(signal.SIGSTOP)
    shutil.copytree(original.directory / "data", copy.directory / "data")
    for process in original.processes.values():
        process.send_signal(signal.SIGCONT)
    run_command("sql", "jobs", "INSERT INTO job VALUES (2)", replica_flag)
    original.kill_machines()

    if "force" in conditions:
        copy.move_node_directories(2, 3)
        flags = ("--config", copy.cluster_path, "--accept-data-loss")
        run_lazypage("cluster", "force", "node1", *flags, check=True)
    outage_deadline = time.monotonic() + (8 if "outage" in conditions else 0)
    s3_mock.request_hook = lambda method, path: 503 if time.monotonic() < outage_deadline else None
    copy.start_machines(timeout=15)
    copy.run_client("gc", "jobs", "--timeout=25s")
    copy.kill_machines()
    original.executable = EXECUTABLE
    original.start_machines(timeout=5)
    rows = original.run_sql("jobs", "SELECT id FROM job", "--timeout=20s")
    check_result(name, rows == [[1], [2]], rows)
    original.kill_machines()


SCENARIOS = {
    "control: an upgrade at other addresses": {"upgrade"},
    "control: a copy at the same addresses": {"same addresses", "outage"},
    "(a) an upgrade at other addresses, in a short outage": {"upgrade", "outage"},
    "(b) a force at the same addresses": {"force", "same addresses"},
}
list(ThreadPoolExecutor(len(SCENARIOS)).map(run_scenario, SCENARIOS, SCENARIOS.values()))
exit_with_status()
