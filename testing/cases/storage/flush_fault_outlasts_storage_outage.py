"""Input: S3 refuses puts until the flush of an idle shard has failed. A device writes five times
a second, and S3 recovers. In the control, the shard stays idle. All tuning is the default.
Expected: every node is ready soon after the outage (operations.md, "Monitoring").
Fault: only a success of the flush loop clears its fault. The checkpoints flush instead, and each
restarts that loop's delay, so the leader reports the old error for as long as writes continue.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import lazypage
from support import check_result, exit_with_status, start_call, wait_until
from support.storage import TunedCluster, start_faulty_s3_mock


def write_repeatedly(replica: lazypage.Replica) -> None:
    while True:
        replica.execute("INSERT INTO job VALUES (1)")
        time.sleep(0.2)


def run_scenario(name: str, is_writing: bool) -> None:
    s3_mock = start_faulty_s3_mock()
    cluster = TunedCluster(s3_mock=s3_mock)
    client = cluster.create_client()
    client.create_volume("jobs")
    replica = client.open_replica("jobs", cluster.create_path())
    cluster.get_json("gc", "jobs")
    s3_mock.inject_fault = lambda handler: 403 if handler.command == "PUT" else None
    replica.execute("CREATE TABLE job(name)")

    def list_faults() -> list[str]:
        replies = (cluster.read_monitoring(it, "/health/ready") for it in cluster.machine_ids)
        return [body for status, body in replies if status != 200]

    assert wait_until(lambda: "'step': 'flush'" in str(cluster.get_json("cluster", "status")), 90)
    writer = start_call(write_repeatedly, replica) if is_writing else None
    time.sleep(3)
    s3_mock.inject_fault = lambda handler: None
    check_result(name, cluster.wait_until_ready(timeout=100), list_faults())
    assert not (writer and writer.done())
    cluster.stop_machines(*cluster.machine_ids)


list(ThreadPoolExecutor().map(run_scenario, ("control: idle", "steady writes"), (False, True)))
exit_with_status()
