"""Input: the objects are copied to another prefix or server. A row is committed, and the leader is
restarted with the copy's settings. Another row is committed and flushed. Then the settings are
restored, and all nodes restart.
Expected: (P1.2) all rows are kept. A move with all nodes stopped works, and so does another route to
the same bucket.
Fault: the node gets its state from a peer, and stores layers and checkpoints only in the copy.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, describe_exit, exit_with_status
from support.manual_cluster import ServeCluster, start_s3_endpoint


def run_scenario(name: str, target: str, is_stopped: bool) -> None:
    s3_mock = start_s3_endpoint()
    other_mock = start_s3_endpoint(s3_mock if target == "route" else None)
    cluster = ServeCluster(s3_mock).bootstrap_with_jobs()
    time.sleep(3)  # The transfer to the preferred leader.
    cluster.run_client("gc", "jobs", timeout=30)
    leader_id = cluster.list_nodes_leader_first()[0]
    original_text = cluster.cluster_path.read_text()
    if is_stopped:
        assert cluster.insert_job("second")
        cluster.kill_nodes()
    with s3_mock.lock:
        objects = dict(s3_mock.objects)
        if target == "prefix":
            s3_mock.objects.update({f"new-{key}": value for key, value in objects.items()})
            text = original_text.replace('"prefix"', '"new-prefix"')
        else:
            other_mock.objects.update(objects)
            text = original_text.replace(f":{s3_mock.server_port}", f":{other_mock.server_port}")
    if not is_stopped:
        assert cluster.insert_job("second")
        cluster.kill_nodes(leader_id, signal_number=signal.SIGTERM)
    cluster.cluster_path.write_text(text)
    cluster.start_nodes(*([] if is_stopped else [leader_id]))
    is_valid = is_stopped or target == "route"
    is_ready = cluster.wait_until_ready(timeout=90 if is_valid else 15)
    check_result(f"{name}: readiness", is_ready == is_valid, is_ready)
    time.sleep(3)  # The transfer to the preferred leader.
    assert cluster.insert_job("third", timeout=30)
    result = cluster.run_client("gc", "jobs", timeout=30)
    check_result(f"{name}: gc", result.returncode == 0, describe_exit(result))
    cluster.kill_nodes()
    if not is_valid:
        cluster.cluster_path.write_text(original_text)
    cluster.start_nodes()
    names = cluster.read_job_names(timeout=30)
    check_result(f"{name}: rows", names == ["first", "second", "third"], names)
    cluster.kill_nodes()


SCENARIOS = (
    ("control: another route", "route", False),
    ("control: a move to another prefix", "prefix", True),
    ("control: a move to another server", "server", True),
    ("a copy under another prefix", "prefix", False),
    ("a copy on another server", "server", False),
)
list(ThreadPoolExecutor(3).map(lambda arguments: run_scenario(*arguments), SCENARIOS))
exit_with_status()
