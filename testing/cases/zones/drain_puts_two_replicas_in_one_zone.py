"""A drain undoes the spread over zones that docs/internals/replication.md obtains by numbering the machines.
Input: six machines on S3, with machine N in zone N % 3. Machine 2 is drained. Machines 1 and 4,
which are one zone, are then killed.
Expected: every volume accepts a write, since machine 5 can take the replicas of machine 2.
Fault: the ring closes, so machine 3's shards are on machines 1, 3 and 4, and lose their majority.
"""

from support import check_result, exit_with_status, get_json, start_call, start_s3_mock, wait_until
from support.zones import ZonedDeployment

VOLUMES = [f"volume{index}" for index in range(16)]


def run_scenario(name: str, is_drained: bool) -> None:
    deployment = ZonedDeployment(machine_count=6, shard_count=6, s3_mock=start_s3_mock())
    assert deployment.start_machines("--bootstrap", timeout=90)
    for volume in VOLUMES:
        deployment.run_client("volume", "create", volume, check=True)
    if is_drained:
        deployment.run_client("cluster", "drain", "node2", check=True)

    def is_moving() -> bool:
        return any(shard["is_moving"] for shard in get_json("cluster", "status")["shards"])

    assert wait_until(lambda: not wait_until(is_moving, timeout=8), timeout=60)
    print("replicas:", [shard["replicas"] for shard in get_json("cluster", "status")["shards"]])
    deployment.kill_machines(1, 4)
    futures = [
        start_call(deployment.run_sql, volume, "CREATE TABLE job(id)", "--timeout=20s")
        for volume in VOLUMES
    ]
    failures = [rows for rows, _ in (future.result() for future in futures) if rows != []]
    check_result(name, not failures, f"{len(failures)} volumes refuse a write: {failures[:1]}")
    deployment.kill_machines()


run_scenario("control: a zone is lost", is_drained=False)
run_scenario("a zone is lost while a machine of another zone is drained", is_drained=True)
exit_with_status()
