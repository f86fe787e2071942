"""Input: machine 3 moves to a new address with a copy of its disk, while the others keep running.
Then either the move is rolled back to the previous disk and address, or machine 2 moves to the
address that machine 3 has left.
Expected: (O8, docs/operating/object-storage.md) running servers reach every store, so each object gets three
copies.
Fault: a store announces only an address that its last configuration did not list for any store. The
running servers keep the announced address, at which nothing listens.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status, reserve_ports
from support.deployment import Deployment

VOLUMES = [f"jobs-{index}" for index in range(6)]
LIVENESS_TIMEOUT = 5


def run_scenario(name: str, last_machine_id: int, restores_disk: bool) -> None:
    deployment = Deployment(shard_count=3)
    assert deployment.start_machines("--bootstrap", timeout=90)
    for volume in VOLUMES:
        deployment.run_client("volume", "create", volume, check=True)

    def start_at_port(machine_id: int, base_port: int) -> None:
        time.sleep(LIVENESS_TIMEOUT)  # Until then, the node may still run at its previous address.
        deployment.base_ports[machine_id] = base_port
        deployment.initialize_cluster()
        deployment.start_machine(machine_id)
        assert deployment.wait_until_ready(timeout=60)
        time.sleep(3)  # Several gossip rounds.

    first_port, data_directory = deployment.base_ports[3], deployment.directory / "data"
    deployment.stop_machines(3)
    for process in ("node3", "store3"):
        shutil.copytree(data_directory / process, deployment.directory / process)
    start_at_port(3, reserve_ports())
    deployment.stop_machines(last_machine_id)
    for process in ("node3", "store3") if restores_disk else ():
        shutil.rmtree(data_directory / process)
        (deployment.directory / process).rename(data_directory / process)
    start_at_port(last_machine_id, first_port)

    # A sweep needs the listing of every store that has not been silent for 45 s.
    results = (deployment.run_client("gc", volume, "--timeout=15s") for volume in VOLUMES)
    failure = next((describe_exit(result) for result in results if result.returncode), None)
    check_result(name, failure is None, failure)
    deployment.kill_machines()


SCENARIOS = [
    ("control: machine 3 returns with its current disk", 3, False),
    ("machine 3 returns with its previous disk", 3, True),
    ("machine 2 takes the previous address of machine 3", 2, False),
]
list(ThreadPoolExecutor().map(run_scenario, *zip(*SCENARIOS, strict=True)))
exit_with_status()
