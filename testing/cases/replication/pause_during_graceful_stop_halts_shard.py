"""Input: one follower is paused for 2.5 s, which is below `demotion_timeout`. Meanwhile the other
follower gets SIGTERM, and stays down for maintenance. The pause ends.
Expected: two of three nodes run, and neither has restarted, so the shard serves (P5.2).
fd75f69: the stopping node has the paused one demoted, and then exits as one of two voters. The
shard has no quorum until it returns. bb9feb3 serves.
"""

import signal
import time

from support import check_result, exit_with_status, start_s3_mock
from support.manual_cluster import ServeCluster


def run_scenario(name: str, signal_number: int) -> None:
    cluster = ServeCluster(start_s3_mock()).bootstrap_with_jobs()
    time.sleep(5)  # The first checkpoint, and the transfer to the preferred leader.
    _, paused_id, stopped_id = cluster.list_nodes_leader_first()
    cluster.send_signal(signal.SIGSTOP, paused_id)
    cluster.send_signal(signal_number, stopped_id)
    time.sleep(2.5)
    cluster.send_signal(signal.SIGCONT, paused_id)
    cluster.processes.pop(stopped_id).wait()
    result = cluster.run_sql("INSERT INTO job(name) VALUES ('second')", timeout=30)
    check_result(name, result == [], result)
    cluster.kill_nodes()


run_scenario("control: SIGKILL", signal.SIGKILL)
run_scenario("SIGTERM", signal.SIGTERM)
exit_with_status()
