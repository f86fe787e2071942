"""Input: at the bootstrap, the cluster file of one of three machines has another, empty S3 `prefix`.
Each volume gets a commit. Then the file is corrected, and that node restarts.
Expected: the node refuses to start or to lead, or every acknowledged commit stays readable (B1, P1.1).
After the correction, a new volume accepts a commit and returns it.
bb9feb3: all nodes are ready. The node claims the empty prefix, and flushes the layers and checkpoints of its
shard there. Once it has stopped, those volumes are `Corrupt`, also after the correction.
"""

import time

from support import check_result, exit_with_status
from support.consensus import ServeCluster


class PrefixCluster(ServeCluster):
    third_prefix = "prefix"

    def write_cluster_file(self, source_id=None):
        path = super().write_cluster_file(source_id)
        if source_id == 3:
            path.write_text(path.read_text().replace('"prefix"', f'"{self.third_prefix}"'))
        return path

    def restart_third_machine(self, prefix):
        self.kill_machines(3)
        self.third_prefix = prefix
        self.start_machines(3)
        self.wait_until_ready(1, 2, 3, timeout=10)


for name, prefix in (("control, equal prefixes", "prefix"), ("other prefix", "other")):
    cluster = PrefixCluster(tuning='flush_interval = "1s"\ncheckpoint_interval = "1s"')
    cluster.third_prefix = prefix
    cluster.start_machines(1, 2, 3, flags=["--bootstrap"])
    cluster.wait_until_ready(1, 2, 3, timeout=15)
    acknowledged_volumes = [
        volume
        for volume in (f"volume{index}" for index in range(9))
        if not cluster.run_client("volume", "create", volume, timeout=3).returncode
        and cluster.run_sql(volume, "CREATE TABLE job AS SELECT 'pump'", timeout=3) == []
    ]
    time.sleep(6)  # Several flush and checkpoint intervals.
    statuses = [cluster.get_readiness(it)[0] for it in cluster.machine_ids]
    cluster.restart_third_machine("prefix")
    results = [cluster.run_sql(it, "SELECT * FROM job", timeout=5) for it in acknowledged_volumes]
    failures = [it for it in results if it != [["pump"]]]
    actual = f"readiness {statuses}; {len(failures)} of {len(results)} reads fail {failures[:1]}"
    check_result(name, not failures and (results or prefix == "other"), actual)
    cluster.run_client("volume", "create", "orders", timeout=10)
    statements = ("CREATE TABLE job AS SELECT 'roof'", "SELECT * FROM job")
    results = [cluster.run_sql("orders", sql, timeout=10) for sql in statements]
    check_result(
        f"{name}, a commit and a read after the correction", results == [[], [["roof"]]], results
    )
    cluster.kill_machines(*cluster.processes)
exit_with_status()
