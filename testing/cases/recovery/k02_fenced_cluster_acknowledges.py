"""K2 (journal/bugs/bug-k2-takeover-during-outage.md).
Input: a second cluster runs `cluster rebuild` on the bucket of a running one, which may get 503 from
object storage. The first cluster receives a write 15 s after that returns.
Expected: (O15, B1, S1) the rebuild fails and the first cluster keeps the row.
`k02_rebuild_ignores_reachable_owner` has the isolated cluster that is wrongly declared stopped.
bb9feb3: the rebuild succeeds without a declaration.
"""

import time

from support import capture_error, check_result, exit_with_status
from support.manual_cluster import ServeCluster, start_s3_endpoint


def run_scenario(name: str, has_outage: bool, flags: list[str], expected_exit_code: int) -> None:
    owner_endpoint = start_s3_endpoint()
    owner = ServeCluster(owner_endpoint).bootstrap_with_jobs()
    owner.run_client("gc", "jobs")
    replica = owner.open_replica()
    replica.query("SELECT * FROM job")
    successor = ServeCluster(start_s3_endpoint(owner_endpoint))
    successor.start_nodes(flags=["--bootstrap"])
    successor.wait_until_ready()
    owner_endpoint.request_hook = lambda method, path: 503 if has_outage else None
    exit_code = successor.run_client("cluster", "rebuild", *flags, timeout=30).returncode
    time.sleep(15 if flags else 30)
    _, error = capture_error(replica.execute, "INSERT INTO job VALUES ('second', 0)")
    has_outage = False
    names = owner.read_job_names()
    is_correct = error is None and names == ["first", "second"]
    actual = f"{exit_code=}, {error=}, {names=}"
    check_result(name, exit_code == expected_exit_code and is_correct, actual)
    owner.kill_nodes()
    successor.kill_nodes()


DECLARATION = ["--old-cluster-is-stopped"]
run_scenario("control: the owner answers the challenge", False, DECLARATION, 1)
run_scenario("an isolated owner, without a declaration", True, [], 2)
exit_with_status()
