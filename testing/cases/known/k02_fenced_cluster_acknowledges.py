"""K2.
Input: a running cluster gets 503 from object storage. A second cluster, which can reach the bucket,
runs `cluster rebuild` without --force. The first cluster receives a write 15 s after that returns.
Expected: (O15, B1, S1) the write is acknowledged. The rebuild fails and the first cluster keeps the
row, or the second cluster has it.
bb9feb3: the rebuild succeeds and the write is acknowledged. Once storage answers again, the first
cluster refuses every request, and the second lacks the row.
"""

import time

from support import capture_error, check_result, exit_with_status
from support_known import ServeCluster, start_s3_endpoint


def run_scenario(name, has_outage, has_rebuild=True):
    owner_endpoint = start_s3_endpoint()
    owner = ServeCluster(owner_endpoint).bootstrap_with_jobs()
    owner.run_client("gc", "jobs")
    replica = owner.open_replica()
    replica.query("SELECT * FROM job")
    successor = ServeCluster(start_s3_endpoint(owner_endpoint))
    successor.start_nodes(flags=["--bootstrap"])
    successor.wait_until_ready()
    owner_endpoint.request_hook = lambda method, path: 503 if has_outage else None
    is_rebuilt = (
        has_rebuild and successor.run_client("cluster", "rebuild", timeout=30).returncode == 0
    )
    time.sleep(15 if has_rebuild else 30)
    is_acknowledged = not capture_error(replica.execute, "INSERT INTO job VALUES ('second', 0)")[1]
    has_outage = False
    names = (successor if is_rebuilt else owner).read_job_names()
    time.sleep(10 if is_rebuilt else 0)
    actual = f"{is_rebuilt=}, {is_acknowledged=}, {names=}; first cluster: "
    actual += str(owner.read_job_names(timeout=3))
    check_result(name, is_acknowledged and names == ["first", "second"], actual)
    owner.kill_nodes()
    successor.kill_nodes()


run_scenario("control: the owner reaches storage", has_outage=False)
run_scenario("control: a commit during a storage outage", has_outage=True, has_rebuild=False)
run_scenario("the owner cannot reach storage", has_outage=True)
exit_with_status()
