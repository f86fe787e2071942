"""Input: a cluster on S3. A device with its pages resident is one commit behind. The volume's layers leave the leader's
cache: another volume is imported, or the leader is killed and restarted. Later, S3 answers 503 to every request.
The device then syncs, and a client commits one whole page. Neither needs a page from object storage.
Expected: both succeed (S1: "While object storage is down, commits and syncs continue").
bb9feb3: they hang and fail with `Unavailable`. The outcome lookup of each commit reads the roots and filters of the
volume's layers, and each sync reads their roots. Nothing keeps those in memory, or loads them on a new leader.
"""

import contextlib
import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from support import build_series, check_result, describe_exit, exit_with_status
from support.storage import TunedCluster, start_faulty_s3_mock


def import_other_volume(cluster):
    with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript(
            f"CREATE TABLE photo AS {build_series(16000)} SELECT randomblob(4000) FROM series"
        )
    cluster.get_json("import", path, path.name)
    path.unlink()


def restart_leader(cluster):
    leader_id = int(cluster.get_json("volume", "info", "jobs")["leader"][-1])
    cluster.stop_machines(leader_id)
    cluster.start_machines(leader_id)
    assert cluster.wait_until_ready()


def run_scenario(name, run_trigger):
    s3_mock = start_faulty_s3_mock()
    cluster = TunedCluster("memory_cache_bytes = 16_000_000\ndisk_cache_bytes = 0", s3_mock)
    time.sleep(4)  # The placement of the leader settles.
    import_other_volume(cluster)  # The cache is full.
    tablet, office = (("--replica", cluster.create_path()) for _ in range(2))
    for volume in ("jobs", "raw"):
        cluster.get_json("volume", "create", volume)
    cluster.commit_pages("raw", 0, {0: os.urandom(4096)})
    cluster.get_json("sql", "jobs", "CREATE TABLE job(status); CREATE TABLE note(body)", *office)
    cluster.get_json("sql", "jobs", "SELECT * FROM job", *tablet)
    cluster.get_json("sql", "jobs", "INSERT INTO note VALUES ('text')", *office)
    time.sleep(6)  # The idle shard flushes and writes a checkpoint.
    run_trigger(cluster)
    time.sleep(5)

    s3_mock.inject_fault = lambda handler: 503
    result = cluster.commit_pages("raw", 1, {0: os.urandom(4096)}, "--timeout=10s", time_limit=15)
    check_result(f"{name}: commit", result.returncode == 0, describe_exit(result))
    result = cluster.run_client("sync", "jobs", *tablet, "--timeout=10s", time_limit=15)
    check_result(f"{name}: sync", result.returncode == 0, describe_exit(result))


triggers = {
    "control": lambda cluster: None,
    "after an import": import_other_volume,
    "after a restart": restart_leader,
}
with ThreadPoolExecutor(len(triggers)) as executor:
    list(executor.map(run_scenario, triggers, triggers.values()))
exit_with_status()
