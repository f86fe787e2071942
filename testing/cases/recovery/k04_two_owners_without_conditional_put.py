"""K4, second part. It is a documented limit of S3.
Input: two clusters with `disable_conditional_put` start on one empty prefix. The put of the second
one's owner record is delayed until the first has acknowledged a commit.
Expected: (S3, B1) exactly one cluster acknowledges a row, and returns it after a restart.
bb9feb3: both acknowledge. The late put replaces the owner record, which does not fence the first
cluster. The second sweeps its objects, and it never serves after a restart.
"""

import threading
import time

from support import check_result, exit_with_status
from support.manual_cluster import ServeCluster, start_s3_endpoint


def run_scenario(name, settings):
    early_endpoint = start_s3_endpoint()
    late_endpoint = start_s3_endpoint(early_endpoint)
    arrival, release = threading.Event(), threading.Event()

    def delay_owner_put(method, path):
        if method == "PUT" and "/owners/" in path:
            arrival.set()
            release.wait()

    late_endpoint.request_hook = delay_owner_put
    early, late = ServeCluster(early_endpoint, settings), ServeCluster(late_endpoint, settings)
    late.start_nodes(flags=["--bootstrap"])
    arrival.wait(15)
    early.start_nodes(flags=["--bootstrap"])
    acknowledged = {"early": early} if early.create_jobs("early") else {}
    release.set()
    acknowledged |= {"late": late} if late.create_jobs("late") else {}
    if not acknowledged and early.create_jobs("early"):  # Its claim may have exceeded the timeout.
        acknowledged = {"early": early}
    time.sleep(8)  # Polls of the owner, checkpoints and sweeps.
    for cluster in reversed(acknowledged.values()):
        for _ in range(2):  # Each restart raises the term, and so the watermark of the sweep.
            cluster.kill_nodes()
            cluster.start_nodes()
            cluster.wait_until_ready(timeout=3)
        if cluster is late:
            cluster.run_client("gc", "jobs", timeout=15)
    rows = {key: cluster.read_job_names(timeout=15) for key, cluster in acknowledged.items()}
    is_correct = len(rows) == 1 and all(names == [key] for key, names in rows.items())
    check_result(name, is_correct, rows)
    early.kill_nodes()
    late.kill_nodes()


run_scenario("control: conditional puts", "")
run_scenario("disable_conditional_put", "disable_conditional_put = true")
exit_with_status()
