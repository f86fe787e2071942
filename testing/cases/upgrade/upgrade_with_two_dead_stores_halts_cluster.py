"""Input: a cluster of release 0.2.0 has five stores, of which two are dead and not removed. It
serves, also after a restart. Its three running machines are stopped and upgraded.
Expected: it serves again. With two dead stores, only garbage collection stops (S10, F3).
Fault: no node loads a checkpoint, and every request gets Unavailable. Without a claim,
verify_checkpoint_source in shard/src/ownership/claims.rs needs a listing, and so does the first
import of the revocations.
"""

import subprocess

from support import EXECUTABLE, check_result, exit_with_status
from support.deployment import Deployment, get_release_directory

RELEASE_EXECUTABLE = get_release_directory().with_name("release-0.2.0") / "lazypage"
NODE_IDS, STORE_ONLY_IDS = (1, 2, 3), (4, 5)


def check_upgrade(label: str, dead_ids: tuple[int, ...]) -> None:
    tables = '[store_tuning]\ndead_timeout = "3s"'
    deployment = Deployment(machine_count=5, tables=tables, executable=RELEASE_EXECUTABLE)
    text = deployment.cluster_path.read_text()
    for machine_id in STORE_ONLY_IDS:
        text = text.replace(f"id = {machine_id},", f'id = {machine_id}, roles = ["store"],')
    deployment.cluster_path.write_text(text)
    assert not deployment.start_machines("--bootstrap", timeout=0)
    assert deployment.wait_until_ready(*NODE_IDS)
    replica_flag = f"--replica={deployment.create_path()}"

    def run_old_command(*arguments: str) -> None:
        subprocess.run([RELEASE_EXECUTABLE, *arguments], capture_output=True, check=True)

    def restart_machines() -> None:
        machine_ids = list(deployment.processes)
        deployment.stop_machines()
        for machine_id in machine_ids:
            deployment.start_machine(machine_id)

    run_old_command("volume", "create", "jobs")
    run_old_command("sql", "jobs", "CREATE TABLE job(id)", replica_flag)
    run_old_command("gc", "jobs")
    deployment.kill_machines(*dead_ids)
    restart_machines()
    run_old_command("sql", "jobs", "INSERT INTO job VALUES (1)", replica_flag)
    deployment.executable = EXECUTABLE
    restart_machines()
    rows = deployment.run_sql("jobs", "SELECT id FROM job", "--timeout=25s")
    check_result(label, rows == [[1]], rows)
    deployment.kill_machines()


check_upgrade("control: one dead store", (5,))
check_upgrade("two dead stores", STORE_ONLY_IDS)
exit_with_status()
