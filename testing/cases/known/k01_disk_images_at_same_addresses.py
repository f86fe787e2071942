"""K1, the part that has no fix (journal/bug-k1-copied-cluster.md).
Input: images of the nodes' disks are taken. The original commits a row and is stopped. The images run
at the same addresses and collect garbage. Then the original restarts. An image keeps inode numbers, so
the case replaces only the files within the directories.
Expected: (P1.2) the original returns both rows.
Fault: the images equal the disks after a power loss, so they delete the original's checkpoint.
"""

import signal
import time
from pathlib import Path

from support import check_result, exit_with_status, start_s3_mock
from support_known import ServeCluster


def read_image(cluster: ServeCluster) -> dict[Path, bytes]:
    paths = (cluster.directory / "data").rglob("*")
    return {path: path.read_bytes() for path in paths if path.is_file()}


def write_image(cluster: ServeCluster, image: dict[Path, bytes]) -> None:
    for path in read_image(cluster):
        path.unlink()
    for path, content in image.items():
        path.write_bytes(content)


for name, runs_copy in (("control: the images never run", False), ("the images run", True)):
    cluster = ServeCluster(start_s3_mock()).bootstrap_with_jobs()
    time.sleep(9)  # The shard is idle after its checkpoint.
    cluster.send_signal(signal.SIGSTOP)
    copied_image = read_image(cluster)
    cluster.send_signal(signal.SIGCONT)
    assert cluster.insert_job("second")
    cluster.kill_nodes()
    original_image = read_image(cluster)
    write_image(cluster, copied_image)
    if runs_copy:
        cluster.start_nodes()
        cluster.run_client("gc", "jobs", timeout=30)
        cluster.kill_nodes()
    write_image(cluster, original_image)
    cluster.start_nodes()
    names = cluster.read_job_names(timeout=15)
    check_result(name, names == ["first", "second"], names)
    cluster.kill_nodes()
exit_with_status()
