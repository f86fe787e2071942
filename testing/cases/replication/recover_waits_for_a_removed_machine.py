"""Input: machine 3 of three is replaced as docs/operating/operations.md says: machine 4 is added, `cluster remove node3`
returns, and its server is stopped. Later all machines lose power, and machine 2 does not return. The
operator starts machines 1 and 4, and runs `cluster recover --lost-node node2`.
Expected: the command succeeds, and the cluster works without that node (O10, P5.2).
bb9feb3: the metadata group waits forever for a report from the removed node 3, because no snapshot covers
its last change of voters. The command exits 6 and advises `cluster force`. `cluster status` and
`device revoke` fail, and no shard stores a checkpoint any more, so its log grows without limit.
"""

import time

from support import (
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    start_s3_mock,
    wait_until,
)
from support.deployment import Deployment


def check_recovery(label, replaces_machine):
    s3_mock = start_s3_mock()
    deployment = Deployment(s3_mock=s3_mock)
    assert deployment.start_machines("--bootstrap")
    get_json("volume", "create", "jobs")
    assert deployment.run_sql("jobs", "CREATE TABLE job(name)") == []
    if replaces_machine:
        deployment.start_machine(deployment.add_machine())
        assert deployment.wait_until_ready()
        get_json("cluster", "remove", "node3")
        deployment.stop_machines(3)
        del deployment.base_ports[3]
        deployment.initialize_cluster()
    get_json("gc", "jobs")  # Stores a checkpoint.
    time.sleep(6)  # Longer than demotion_timeout.

    def list_checkpoints():
        return {name for name in list(s3_mock.objects) if "/checkpoints/" in name}

    deployment.cut_power()
    old_checkpoints = list_checkpoints()
    for machine_id in deployment.base_ports.keys() - {2}:
        deployment.start_machine(machine_id)
    for command in ("cluster recover --lost-node node2", "device revoke stolen"):
        result = deployment.run_client(*command.split(), "--timeout=12s")
        check_result(
            f"{label}: `{command}` succeeds", result.returncode == 0, describe_exit(result)
        )
    deployment.run_sql("jobs", "INSERT INTO job VALUES ('pump')")
    wait_until(lambda: list_checkpoints() - old_checkpoints, timeout=15)
    new_checkpoints = list_checkpoints() - old_checkpoints
    check_result(f"{label}: a checkpoint follows a commit", new_checkpoints, new_checkpoints)
    deployment.kill_machines()


check_recovery("control, no machine was replaced", replaces_machine=False)
check_recovery("a machine was replaced", replaces_machine=True)
exit_with_status()
