"""The scenario of K390: the old voters return while the forced node is stopped."""

import time

from support import check_result, run_lazypage, start_s3_mock, wait_until
from support.deployment import Deployment


def check_return_of_old_voters(name: str, is_demoted: bool, is_started: bool = True) -> None:
    s3_mock = start_s3_mock()
    deployment = Deployment(s3_mock=s3_mock)
    assert deployment.start_machines("--bootstrap")
    deployment.run_client("volume", "create", "jobs", check=True)
    assert deployment.run_sql("jobs", "CREATE TABLE job(id); INSERT INTO job VALUES (1)") == []
    deployment.run_client("gc", "jobs", check=True)

    def find_follower() -> int:
        return 2 if "node1" in deployment.run_client("volume", "info", "jobs").stdout else 1

    def read_rows() -> object:
        return deployment.run_sql("jobs", "SELECT id FROM job")

    def restart_exited_machines() -> bool:
        for machine_id, process in list(deployment.processes.items()):
            if process.poll() is not None:
                deployment.start_machine(machine_id)
        return all(map(deployment.is_node_ready, deployment.processes))

    # A follower's death causes no checkpoint, so its own stays in object storage.
    survivor_id = find_follower()
    deployment.stop_machines(survivor_id)
    deployment.start_machine(survivor_id)
    assert deployment.wait_until_ready()
    time.sleep(12)
    if is_demoted:
        deployment.kill_machines(survivor_id)
        time.sleep(9)
    deployment.kill_machines()
    flags = ("--config", deployment.cluster_path, "--accept-data-loss")
    run_lazypage("cluster", "force", f"node{survivor_id}", *flags, check=True)
    if is_started:
        deployment.start_machine(survivor_id)
        assert deployment.wait_until_ready() and read_rows() == [[1]]
        # The shard and the metadata group each store a marker in the background.
        wait_until(lambda: sum(key.endswith("f" * 16) for key in list(s3_mock.objects)) == 2, 20)
        deployment.stop_machines()
    for machine_id in {1, 2, 3} - {survivor_id}:
        deployment.start_machine(machine_id)
    result = deployment.run_sql("jobs", "INSERT INTO job VALUES (2)", "--timeout=15s")
    deployment.start_machine(survivor_id)
    wait_until(lambda: any(it.poll() is not None for it in deployment.processes.values()))
    assert wait_until(restart_exited_machines, 60)
    rows = read_rows()
    check_result(name, rows == ([[1], [2]] if result == [] else [[1]]), f"{result=}, {rows=}")
    deployment.kill_machines()
