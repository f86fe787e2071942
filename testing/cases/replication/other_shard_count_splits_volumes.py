"""Input: a cluster has 6 shards. Machine 1 is restarted with `shard_count = 4` in its cluster file.
Expected: the count is "fixed at creation" (configuration.md), so the node refuses to start or uses
the cluster's count. Every sync includes the acknowledged commits (B1, B4). The control restarts the
machine with `shard_count = 6`.
bb9feb3: the node becomes ready and hashes names to other shards. It answers `VolumeNotFound` for
existing volumes, and creates a second, empty volume under an existing name. Devices then get one
or the other, depending on the endpoint that they reach.
"""

import re

from support import check_result, exit_with_status, wait_until
from support.consensus import ServeCluster

cluster = ServeCluster(shard_count=6)
cluster.bootstrap_machines()
volumes = cluster.create_volumes(6)
assert not cluster.list_failed_commits(volumes), "a commit failed"
endpoints = f'endpoints = ["127.0.0.1:{cluster.base_ports[1]}"]'
cluster.client_path.write_text(
    re.sub(r"endpoints = .*", endpoints, cluster.client_path.read_text())
)
for label, cluster.shard_count in (("control", 6), ("trigger", 4)):
    name = f"{label}, shard_count = {cluster.shard_count}"
    cluster.stop_machines(1)
    cluster.start_machines(1)
    process = cluster.processes[1]
    wait_until(lambda: process.poll() is not None or cluster.get_readiness(1)[0] == 200)
    if process.poll() is not None:
        check_result(f"{name}: exit code", cluster.shard_count == 4, process.returncode)
        break
    results = [cluster.run_sql(volume, "SELECT * FROM job", timeout=5) for volume in volumes]
    wrong_results = [it for it in results if it != [["probe"]] and "VolumeNotFound" in it]
    check_result(f"{name}: wrong answers of node1", not wrong_results, wrong_results)
    created_volumes = [
        it
        for it in volumes
        if cluster.run_client("volume", "create", it, timeout=5).returncode == 0
    ]
    check_result(f"{name}: existing names created again", not created_volumes, created_volumes)
exit_with_status()
