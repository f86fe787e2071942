"""K6.
Input: one byte is changed in each of the three copies of a layer, each in another 4 KiB block.
Every block keeps two intact copies. The cluster restarts with empty caches.
Expected: (S9, S11) the volume is readable, and the copies are repaired without an operator.
bb9feb3: no copy is repaired, and a read whose range covers the three blocks fails.
"""

import shutil

from support import build_series, check_result, exit_with_status, wait_until
from support.manual_cluster import NODE_IDS, ServeCluster


def run_scenario(name, damaged_ids):
    cluster = ServeCluster(settings='[store_tuning]\nscrub_interval = "1s"').bootstrap_with_jobs()
    cluster.run_sql(
        f"{build_series(500)} INSERT INTO job SELECT 'bulk', randomblob(3000) FROM series"
    )
    cluster.run_client("gc", "jobs")
    objects = {node_id: cluster.directory / f"data/store{node_id}/objects" for node_id in NODE_IDS}
    layer_name = max(objects[1].iterdir(), key=lambda path: path.stat().st_size).name
    paths = {node_id: directory / layer_name for node_id, directory in objects.items()}
    assert wait_until(lambda: all(path.exists() for path in paths.values()))
    cluster.kill_nodes()
    content = paths[1].read_bytes()
    for node_id in damaged_ids:
        damaged = bytearray(content)
        damaged[len(content) // 3 + node_id * 4096] ^= 1
        paths[node_id].write_bytes(damaged)
    for node_id in NODE_IDS:
        shutil.rmtree(cluster.get_disk(node_id) / "cache")
    cluster.start_nodes()

    def count_corrupt_copies():
        return sum(path.exists() and path.read_bytes() != content for path in paths.values())

    wait_until(lambda: count_corrupt_copies() == 0, timeout=40)
    check_result(f"{name}: corrupt copies", count_corrupt_copies() == 0, count_corrupt_copies())
    result = cluster.run_client("export", "jobs", cluster.directory / "export.db")
    check_result(f"{name}: export", result.returncode == 0, result.stderr or result.stdout)
    rows = cluster.run_sql("SELECT count(*) FROM job")
    check_result(f"{name}: query", rows == [[501]], rows)
    cluster.kill_nodes()


run_scenario("control: two damaged copies", (1, 2))
run_scenario("three damaged copies", (1, 2, 3))
exit_with_status()
