"""Input: all nodes run a later release, for which a test hook stands in. A machine that does not lead the metadata is
stopped for its rollback, and `cluster finish-upgrade` runs at once. In the control, it runs 7 s after the stop.
Expected (U2): the command refuses while a node is down, and that machine can be rolled back.
Fault: a node counts as live for 3 s after its last heartbeat, even after an orderly exit. The version is raised, and the
machine's earlier release exits at its start.
"""

import os
import re
import time

from support import check_result, describe_exit, exit_with_status, get_json, wait_until
from support.deployment import Deployment


def run_scenario(name: str, delay_seconds: float) -> None:
    def count_later_nodes() -> int:
        status = get_json("cluster", "status")
        versions = [node["max_cluster_version"] or 0 for node in status["nodes"]]
        return sum(version > status["cluster_version"] for version in versions)

    def find_last_metadata_term(machine_id: int) -> int:
        log = (deployment.directory / f"machine{machine_id}.log").read_text()
        terms = re.findall(r'"leading a group","group_id":4294967295,"term":(\d+)', log)
        return max(map(int, terms), default=0)

    deployment = Deployment()
    (hook_directory := deployment.create_path()).mkdir()
    (hook_directory / "cluster-version-increment").write_text("1")
    os.environ["LAZYPAGE_TEST_HOOKS"] = str(hook_directory)
    assert deployment.start_machines("--bootstrap")
    assert wait_until(lambda: count_later_nodes() == 3)
    machine_id = min(deployment.base_ports, key=find_last_metadata_term)
    deployment.stop_machines(machine_id)
    time.sleep(delay_seconds)
    result = deployment.run_client("cluster", "finish-upgrade")
    del os.environ["LAZYPAGE_TEST_HOOKS"]
    deployment.start_machine(machine_id)
    is_ready = deployment.wait_until_ready(timeout=15)
    actual = f"{describe_exit(result)}; the earlier release is ready: {is_ready}"
    check_result(name, result.returncode and is_ready, actual)
    deployment.kill_machines()


run_scenario("control: 7 s after the stop", 7)
run_scenario("right after the stop", 0)
exit_with_status()
