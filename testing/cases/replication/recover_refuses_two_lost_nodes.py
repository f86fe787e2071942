"""`cluster recover` cannot recover without two nodes that both vote in the metadata group.
Input: six machines in three zones, numbered as docs/internals/replication.md recommends, lose power. Machines
1 and 4, which are one zone, do not return. Each shard keeps two of three intact disks, and the
metadata group three of five.
Expected: `cluster recover`, with `--lost-node` for each lost node, makes every volume readable.
270b0c88: it accepts one node. The command for node1 requires node4 to answer, and conversely.
"""

from support import check_result, describe_exit, exit_with_status, start_s3_mock
from support.zones import ZonedDeployment

VOLUMES = [f"volume{index}" for index in range(3)]


def run_scenario(name: str, lost_ids: list[int]) -> None:
    deployment = ZonedDeployment(machine_count=6, shard_count=6, s3_mock=start_s3_mock())
    assert deployment.start_machines("--bootstrap", timeout=90)
    for volume in VOLUMES:
        deployment.run_client("volume", "create", volume, check=True)
        deployment.run_sql(volume, "CREATE TABLE job(id); INSERT INTO job VALUES (1)")
        assert deployment.run_sql(volume, "SELECT id FROM job") == [[1]]
    deployment.cut_power()
    for machine_id in set(deployment.base_ports) - set(lost_ids):
        deployment.start_machine(machine_id)
    flags = [f"--lost-node=node{machine_id}" for machine_id in lost_ids]
    result = deployment.run_client("cluster", "recover", *flags, "--timeout=30s")
    print(f"recover without {lost_ids}: {describe_exit(result)}")
    rows = [deployment.run_sql(volume, "SELECT id FROM job", "--timeout=8s") for volume in VOLUMES]
    check_result(name, rows == [[[1]]] * len(VOLUMES), rows)
    deployment.kill_machines()


run_scenario("control: one machine does not return", [1])
run_scenario("one zone does not return", [1, 4])
exit_with_status()
