"""Input: three machines run the earlier commit that `prepare` names, which has format version 4.
Devices of that commit write and read all the time, under its history check, and so do devices of
the working tree. After the first machine's upgrade, one machine of each release is killed. The machines
are upgraded in turn, rolled back in turn, and upgraded again. Then the cluster version is raised.
A test hook gives the later servers one more version, so that there is always one to raise.
Expected: each machine becomes ready, the history has no violation, and no write stays unresolved.
Commits continue beside a killed machine, and replicas of both releases share a volume. A replica of
the earlier commit uploads a write that it had queued before the upgrade. After the raise, the earlier
server refuses to start.
"""

import json
import os
import subprocess
import threading
from pathlib import Path

from support import (
    EXECUTABLE,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    start_call,
    wait_until,
)
from support.deployment import get_release_directory
from support.zones import Writers, ZonedDeployment

EARLIER_DIRECTORY = get_release_directory().with_name("earlier-commit")
EARLIER_EXECUTABLE = EARLIER_DIRECTORY / "lazypage"
# Each release thus reads layers and checkpoints that the other has written.
TUNING = '[tuning]\nflush_interval = "500ms"\ncheckpoint_interval = "1s"'
WRITER_VOLUMES = ["volume0", "volume1", "volume2"]

deployment = ZonedDeployment(shard_count=3, tables=TUNING, executable=EARLIER_EXECUTABLE)
assert deployment.start_machines("--bootstrap", timeout=90)
(hook_directory := deployment.create_path()).mkdir()
(hook_directory / "cluster-version-increment").write_text("1")
load_started, upgrade_finished = threading.Event(), threading.Event()


def run_earlier_client(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
    command = [EARLIER_EXECUTABLE, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def run_loads() -> None:
    """Repeats the workload until the upgrade has finished, however slow the machine is."""
    while not upgrade_finished.is_set():
        report_path = deployment.create_path()
        workload_path = EARLIER_DIRECTORY / "benchmarks/workloads/faults.toml"
        command = [EARLIER_DIRECTORY / "lazypage-sim", "run", workload_path, "--mode=checked"]
        command += ["--scale=0.25", "--duration-s=25", "--devices-per-process=20"]
        command += ["--config", deployment.client_path, "--history", deployment.create_path()]
        command += ["--report", report_path]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        with subprocess.Popen(command, text=True, **pipes) as process:
            for line in process.stdout:
                print(line, end="")
                if line.startswith("gc:"):  # The last phase of the setup.
                    load_started.set()
        load_started.set()
        report = json.loads(report_path.read_text()) if report_path.exists() else {}
        is_passed = not process.returncode and report["history"] and report["commits_per_s"] > 0
        check_result("the load keeps every promise", is_passed, report.get("violations"))


def select_executable(executable: Path) -> None:
    deployment.executable = executable
    os.environ.pop("LAZYPAGE_TEST_HOOKS", None)
    if executable == EXECUTABLE:
        os.environ["LAZYPAGE_TEST_HOOKS"] = str(hook_directory)


def restart_machines(executable: Path, step: str) -> None:
    """Follows docs/operating/upgrading.md."""
    select_executable(executable)
    for machine_id in deployment.base_ports:
        deployment.stop_machines(machine_id)
        deployment.start_machine(machine_id)
        is_ready = deployment.wait_until_ready(timeout=60) and deployment.wait_for_stores()
        check_result(f"machine {machine_id} is ready after its {step}", is_ready, "")
        if not is_ready:
            exit_with_status()
        # The earlier and the later server both write checkpoints between two restarts.
        for arguments in ((*writer, "INSERT INTO job VALUES ('online')"), ("gc", "jobs")):
            result = run_earlier_client(*arguments)
            assert not result.returncode, describe_exit(result)
        get_json(*later_writer, "INSERT INTO job VALUES ('later')")


def check_partial_upgrade() -> None:
    """Upgrades only machine 1."""
    select_executable(EXECUTABLE)
    deployment.stop_machines(1)
    deployment.start_machine(1)
    assert deployment.wait_until_ready(timeout=60) and deployment.wait_for_stores()

    def has_later_node() -> bool:
        nodes = get_json("cluster", "status")["nodes"]
        return any((node["max_cluster_version"] or 0) > earlier_version for node in nodes)

    assert wait_until(has_later_node)
    result = deployment.run_client("cluster", "finish-upgrade")
    check_result("finish-upgrade is refused midway", result.returncode == 1, describe_exit(result))


def check_killed_machine(machine_id: int, executable: Path) -> None:
    """Kills `machine_id`, and restarts it with `executable` once the other two have committed."""
    deployment.kill_machines(machine_id)
    has_commits = writers.wait_for_commits()
    check_result(f"commits continue without machine {machine_id}", has_commits, writers.row_counts)
    select_executable(executable)
    deployment.start_machine(machine_id)
    is_ready = deployment.wait_until_ready(timeout=60) and deployment.wait_for_stores()
    check_result(f"machine {machine_id} is ready after its crash", is_ready, "")


sleeper = ("sql", "jobs", "--json", "--replica", deployment.create_path())
writer = ("sql", "jobs", "--replica", deployment.create_path())
later_writer = ("sql", "jobs", "--mode=checked", "--replica", deployment.create_path())
for setup_arguments in (
    *(("volume", "create", volume) for volume in WRITER_VOLUMES),
    *(("sql", volume, "--remote", "CREATE TABLE job(id)") for volume in WRITER_VOLUMES),
    ("volume", "create", "jobs"),
    (*sleeper, "CREATE TABLE job(name)"),
    (*sleeper, "--offline", "INSERT INTO job VALUES ('queued')"),
):
    setup_result = run_earlier_client(*setup_arguments)
    assert not setup_result.returncode, describe_exit(setup_result)
earlier_version = get_json("cluster", "status")["cluster_version"]

load = start_call(run_loads)
assert load_started.wait(timeout=120)
writers = Writers(deployment, WRITER_VOLUMES)
check_partial_upgrade()
check_killed_machine(2, EARLIER_EXECUTABLE)
check_killed_machine(1, EXECUTABLE)
restart_machines(EXECUTABLE, "upgrade")
restart_machines(EARLIER_EXECUTABLE, "rollback")
restart_machines(EXECUTABLE, "second upgrade")
version = get_json("cluster", "status")["cluster_version"]
check_result("restarts do not raise the cluster version", version == earlier_version, version)
version = get_json("cluster", "finish-upgrade")["cluster_version"]
check_result("finish-upgrade raises it", version > earlier_version, version)
restart_machines(EXECUTABLE, "restart at the new cluster version")
upgrade_finished.set()
writers.stop_writing()
differences = writers.list_differences()
check_result("each write of the later devices commits once", not differences, differences)
_, load_error = load.result(timeout=200)
assert load_error is None, load_error

result = run_earlier_client(*sleeper, "SELECT name, count(*) FROM job GROUP BY name")
rows = describe_exit(result) if result.returncode else json.loads(result.stdout)["rows"]
expected_rows = [["later", 12], ["online", 12], ["queued", 1]]
check_result("the earlier replica syncs", rows == expected_rows, rows)

deployment.stop_machines(1)
select_executable(EARLIER_EXECUTABLE)
deployment.start_machine(1)
exit_code = deployment.processes[1].wait(timeout=60)
log_tail = (deployment.directory / "machine1.log").read_text()[-400:]
check_result("a later rollback is refused", exit_code and "upgrade this node" in log_tail, log_tail)
select_executable(EXECUTABLE)
deployment.start_machine(1)
check_result("that machine rejoins when it is upgraded", deployment.wait_until_ready(), "")
exit_with_status()
