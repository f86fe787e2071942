"""K4, first part. Requires cc.
Input: two clusters start on one set of empty stores, whose fsyncs are slow. The first one's put of the
owner record fails on one store, so that store takes the second one's simultaneous put.
Expected: (S3, S5, B1) exactly one cluster acknowledges a row, and returns it after a restart.
bb9feb3: a get returns the losing put. Both clusters acknowledge, and the loser sweeps the winner's
objects.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support import check_result, compile_library, exit_with_status, reserve_ports, wait_until
from support.manual_cluster import ServeCluster

STORE_IDS = (4, 5, 6)
# The fsync of a file in DIRECTORY/objects waits while DIRECTORY/slow exists.
os.environ["LD_PRELOAD"] = compile_library(r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    char link[64], path[4096] = {0}, *suffix;
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && (suffix = strstr(path, "/objects/")))
        for (strcpy(suffix, "/slow"); !access(path, F_OK);) usleep(10000);
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }""")


def run_scenario(failing_id):
    first, base_port = ServeCluster(), reserve_ports()
    second = ServeCluster(key_source=first.directory)
    stores = "".join(
        f'{{ id = {it}, host = "127.0.0.1", base_port = {base_port + 5 * (it - 4)}, roles = ["store"] }}, '
        for it in STORE_IDS
    )
    for cluster in (first, second):
        text = cluster.cluster_path.read_text().replace("host =", 'roles = ["node"], host =')
        cluster.cluster_path.write_text(text.replace("machines = [", f"machines = [{stores}"))
    first.start_nodes(*STORE_IDS)
    disks = {store_id: first.directory / f"data/store{store_id}" for store_id in STORE_IDS}
    assert wait_until(lambda: all((disk / "membership").exists() for disk in disks.values()))
    for disk in disks.values():
        (disk / "slow").touch()
    last_disk = disks.pop(failing_id or STORE_IDS[0])
    objects = last_disk / "objects"
    if failing_id:
        objects.rmdir()
        objects.touch()  # Each write now fails with ENOTDIR.
    first.start_nodes(flags=["--bootstrap"])
    wait_until(lambda: all(any((disk / "objects").iterdir()) for disk in disks.values()))
    time.sleep(3)  # The preferred leader repeats the put.
    if failing_id:
        objects.unlink()
        objects.mkdir(exist_ok=True)
    second.start_nodes(flags=["--bootstrap"])
    wait_until(lambda: any(objects.iterdir()), timeout=5)
    for disk in disks.values():
        (disk / "slow").unlink()
    acknowledged = {"first": first} if first.create_jobs("first") else {}
    (last_disk / "slow").unlink()
    time.sleep(2)
    acknowledged |= {"second": second} if second.create_jobs("second") else {}
    if not acknowledged and first.create_jobs(
        "first"
    ):  # Its claim may have waited for `last_disk`.
        acknowledged = {"first": first}
    time.sleep(8)  # Checkpoints.
    for cluster in reversed(acknowledged.values()):
        cluster.kill_nodes(1, 2, 3)
        cluster.start_nodes()
        if cluster is second:
            cluster.run_client("gc", "jobs", timeout=15)
    rows = {key: cluster.read_job_names(timeout=12) for key, cluster in acknowledged.items()}
    return len(rows) == 1 and all(names == [key] for key, names in rows.items()), rows


# The store that a get asks first depends on a hash, so each one is tried.
VARIANTS = (None, *STORE_IDS)
for store_id, result in zip(
    VARIANTS, ThreadPoolExecutor().map(run_scenario, VARIANTS), strict=False
):
    check_result(
        f"a put fails on store{store_id}" if store_id else "control: no failed put", *result
    )
exit_with_status()
