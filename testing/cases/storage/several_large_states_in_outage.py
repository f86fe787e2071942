"""K20, with several shards.
Input: S3 answers 503 while 20 MiB are committed to each of four volumes in eight shards. The nodes
then restart in turn, 10 s apart.
Expected: (S1, O3) they get each shard's state from a peer, so every volume still commits.
Fault: a peer sends one state above 16 MiB at a time and refuses the others. The restarted node then
waits for object storage, so those shards have no leader after the second restart.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.deployment import Deployment
from support.manual_cluster import start_s3_endpoint
from support.storage import TunedCluster

VOLUMES = ("v0", "v1", "v2", "v3")


def run_scenario(name: str, commit_count: int) -> None:
    s3_mock = start_s3_endpoint()
    deployment = Deployment(shard_count=8, s3_mock=s3_mock)
    assert deployment.start_machines("--bootstrap")
    time.sleep(5)  # The transfers to the preferred leaders.
    for volume in VOLUMES:
        deployment.run_client("volume", "create", volume, "--page-size=65536", check=True)
        deployment.run_client("gc", volume, check=True)
    s3_mock.request_hook = lambda method, path: 503

    def commit_pages(volume: str, lsn: int, page_count: int) -> str | None:
        """Returns a description of the failure, if there is one."""
        pages = {index: os.urandom(65536) for index in range(page_count)}
        result = TunedCluster.commit_pages(deployment, volume, lsn, pages, "--timeout=40s")
        return describe_exit(result) if result.returncode else None

    for lsn in range(commit_count):
        assert not any(commit_pages(volume, lsn, 16) for volume in VOLUMES)
    for lsn, machine_id in enumerate((1, 2, 3), commit_count):
        deployment.stop_machines(machine_id)
        deployment.start_machine(machine_id)
        time.sleep(10)
        errors = list(ThreadPoolExecutor().map(lambda it: commit_pages(it, lsn, 1), VOLUMES))
        check_result(f"{name}, restart {machine_id}", not any(errors), errors)
        if any(errors):
            print(deployment.run_client("cluster", "status", "--timeout=5s").stdout)
            break
    deployment.kill_machines()


list(ThreadPoolExecutor().map(run_scenario, ("control: small states", "large states"), (1, 20)))
exit_with_status()
