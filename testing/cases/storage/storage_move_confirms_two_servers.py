"""Input: all nodes are stopped, and the objects are copied to two S3 servers, with the same bucket
name and prefix. The shard's leader starts with one server's endpoint, and the others with the
other's. A row is committed and flushed. The leader's setting is corrected, and all nodes restart.
Expected: all nodes use one storage, or one of them serves nothing, so both rows are kept (P1.2).
Fault: a move compares only the bucket name and the prefix, and so confirms both servers. The
leader stores its layer and checkpoint where no other node reads, and the shard then halts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, exit_with_status, start_s3_mock
from support.manual_cluster import ServeCluster


def run_scenario(name: str, has_wrong_endpoint: bool) -> None:
    source, target, mirror = (start_s3_mock() for _ in range(3))
    cluster = ServeCluster(source).bootstrap_with_jobs()
    time.sleep(8)  # The transfer to the preferred leader, and its checkpoint.
    leader_id, *follower_ids = cluster.list_nodes_leader_first()
    cluster.kill_nodes()
    target.objects.update(source.objects)
    mirror.objects.update(source.objects)
    original_text = cluster.cluster_path.read_text()

    def start_with_port(port: int, *node_ids: int) -> None:
        cluster.cluster_path = cluster.directory / f"cluster-{port}.toml"
        cluster.cluster_path.write_text(original_text.replace(f":{source.server_port}", f":{port}"))
        cluster.start_nodes(*node_ids)

    start_with_port((mirror if has_wrong_endpoint else target).server_port, leader_id)
    start_with_port(target.server_port, *follower_ids)
    time.sleep(15)  # The move, and the transfer to the preferred leader.
    expected_names = ["first", "second"] if cluster.insert_job("second") else ["first"]
    cluster.run_client("gc", "jobs", timeout=20)
    cluster.kill_nodes()
    start_with_port(target.server_port)
    names = cluster.read_job_names(timeout=25)
    check_result(name, names == expected_names, names)
    cluster.kill_nodes()


list(ThreadPoolExecutor().map(run_scenario, ("control: one server", "two servers"), (False, True)))
exit_with_status()
