"""K1 (journal/bugs/bug-k1-copied-cluster.md).
Input: images of the nodes' disks are taken. The original commits a row and is stopped. The images run
twice at the same addresses, commit, collect garbage and purge the volume. Then the original restarts.
An image keeps inode numbers, so the case replaces only the files within the directories.
Expected: (P1.2) the original has its rows, also after a rebuild. The purge and `cluster status` say
that objects remain, and `cluster activate` has them deleted.
270b0c88: the images equal the disks after a power loss, so they delete the original's checkpoint.
"""

import shutil
import signal
import time
from pathlib import Path

from support import check_result, exit_with_status, start_s3_mock, wait_until
from support.manual_cluster import ServeCluster, list_objects


def read_image(cluster: ServeCluster) -> dict[Path, bytes]:
    paths = (cluster.directory / "data").rglob("*")
    return {path: path.read_bytes() for path in paths if path.is_file()}


def write_image(cluster: ServeCluster, image: dict[Path, bytes]) -> None:
    for path in read_image(cluster):
        path.unlink()
    for path, content in image.items():
        path.write_bytes(content)


def list_data_objects() -> set[str]:
    return {*list_objects(s3_mock, "layers"), *list_objects(s3_mock, "checkpoints")}


def check_notice(name: str, arguments: str, is_expected: bool) -> None:
    result = cluster.run_client(*arguments.split(), timeout=30)
    is_correct = result.returncode == 0 and ("cluster activate" in result.stdout) == is_expected
    check_result(name, is_correct, result.stdout + result.stderr)


def insert_and_collect(name: str) -> None:
    assert cluster.insert_job(name, timeout=30)
    assert cluster.run_client("gc", "jobs", timeout=30).returncode == 0


cluster = ServeCluster(s3_mock := start_s3_mock()).bootstrap_with_jobs()
time.sleep(9)  # The shard is idle after its checkpoint.
check_notice("control: a new cluster defers nothing", "cluster status", False)
cluster.send_signal(signal.SIGSTOP)
copied_image = read_image(cluster)
cluster.send_signal(signal.SIGCONT)
assert cluster.insert_job("second")
cluster.kill_nodes()
original_image = read_image(cluster)

write_image(cluster, copied_image)
for _ in range(2):  # Each start raises the term in the names of the images' objects.
    cluster.kill_nodes()
    cluster.start_nodes()
    insert_and_collect("drill")
check_notice("the status names the deferral", "cluster status", True)
check_notice("a purge names the deferral", "volume delete jobs --purge", True)
time.sleep(6)  # A checkpoint and its sweep.
cluster.kill_nodes()

write_image(cluster, original_image)
cluster.start_nodes()
names = cluster.read_job_names(timeout=15)
check_result("the original restarts", names == ["first", "second"], names)
if names == ["first", "second"]:
    assert cluster.run_client("cluster", "activate", "node1", timeout=30).returncode == 0
    insert_and_collect("third")
    check_notice("an activation ends the deferral", "cluster status", False)
    is_collected = wait_until(lambda: len(list_objects(s3_mock, "checkpoints")) == 1, 30)
    check_result("the other checkpoints are deleted", is_collected, list_data_objects())
    cluster.kill_nodes()
    shutil.rmtree(cluster.directory / "data")
    cluster.start_nodes(flags=["--bootstrap"])
    cluster.run_client("cluster", "rebuild", "--old-cluster-is-stopped", timeout=30)
    names = cluster.read_job_names()
    check_result("a rebuild adopts the original", names == ["first", "second", "third"], names)
exit_with_status()
