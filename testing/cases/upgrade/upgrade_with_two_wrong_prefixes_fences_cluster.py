"""Input: a cluster of release 0.2.0 is stopped. At its first start with the new executable, machines
2 and 3 have a mistyped, empty S3 prefix, and machine 1 has the correct one. The operator stops the
nodes, corrects the prefix, and starts them.
Expected: the cluster serves all acknowledged commits (B1, P1.2, F3).
Fault: nodes 2 and 3 cannot load a checkpoint, so they take the state of node 1
(consensus/src/driver.rs, load_from_peer). As leaders they claim the empty prefix, because
shard/src/generation.rs assumes that a leader has loaded its checkpoint (Claimable::Always). Their
majority makes the claim permanent. On the correct prefix, every node is then fenced.
"""

import subprocess

from support import EXECUTABLE, check_result, exit_with_status, start_s3_mock, wait_until
from support.deployment import Deployment, get_release_directory

RELEASE_EXECUTABLE = get_release_directory().with_name("release-0.2.0") / "lazypage"


def check_upgrade(label: str, misconfigured_ids: tuple[int, ...]) -> None:
    s3_mock = start_s3_mock()
    deployment = Deployment(shard_count=6, s3_mock=s3_mock, executable=RELEASE_EXECUTABLE)
    assert deployment.start_machines("--bootstrap")
    replica_flag = f"--replica={deployment.create_path()}"
    for arguments in (
        ("volume", "create", "jobs"),
        ("sql", "jobs", "CREATE TABLE job(id); INSERT INTO job VALUES (1)", replica_flag),
        ("gc", "jobs"),
        ("sql", "jobs", "INSERT INTO job VALUES (2)", replica_flag),
    ):
        subprocess.run([deployment.executable, *arguments], capture_output=True, check=True)

    def list_names(part: str) -> list[str]:
        return [name for name in list(s3_mock.objects) if part in name]

    assert wait_until(lambda: len({it.split("/")[2] for it in list_names("checkpoints/")}) == 6)
    deployment.stop_machines()
    deployment.executable, correct_path = EXECUTABLE, deployment.cluster_path
    mistyped_path = correct_path.with_name("mistyped.toml")
    mistyped_path.write_text(correct_path.read_text().replace('"prefix"', '"prefx"'))
    for machine_id in deployment.base_ports:
        deployment.cluster_path = mistyped_path if machine_id in misconfigured_ids else correct_path
        deployment.start_machine(machine_id)
    wait_until(lambda: list_names("prefx/owners/starts/"), timeout=15)
    deployment.stop_machines()
    deployment.cluster_path = correct_path
    is_ready = deployment.start_machines(timeout=15)
    rows = deployment.run_sql("jobs", "SELECT id FROM job", "--timeout=8s")
    log_lines = (deployment.directory / "machine1.log").read_text().splitlines()
    errors = [line for line in log_lines if "ERROR" in line][-1:]
    check_result(label, rows == [[1], [2]], (is_ready, rows, errors))
    deployment.kill_machines()


check_upgrade("control: one mistyped prefix", (3,))
check_upgrade("two mistyped prefixes", (2, 3))
exit_with_status()
