"""Input: three machines with the default layout and equal disks, which are tmpfs mounts of 200 MiB in a private
mount namespace. Eight clients commit rows of 1 MB to eight volumes until they are refused. Exited servers are
restarted, as systemd does. The operator purges two of the volumes, which have a quarter of the data.
Expected (operations.md, "Full disks"): the backlog is flushed, the log shrinks, and commits continue.
Fault (K721): a compaction races with the last flush. If it takes the stores' free space first, no checkpoint is
stored. The log then keeps a large part of each disk, and the purge does not make the cluster writable.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, "-u", __file__])

from support import check_result, cleanup_stack, exit_with_status, wait_until
from support.deployment import Deployment

DISK_MIB, VOLUMES = 200, [f"v{index}" for index in range(8)]


def run_scenario(name, are_disks_enlarged):
    deployment = Deployment(shard_count=1)
    (deployment.directory / "data").mkdir()
    disks = [deployment.directory / f"disk{machine_id}" for machine_id in deployment.base_ports]
    for machine_id, disk in enumerate(disks, 1):
        disk.mkdir()
        command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "disk", disk]
        subprocess.run(command, check=True)
        cleanup_stack.callback(subprocess.run, ["umount", "--lazy", "--quiet", disk])
        for role in ("node", "store"):
            (disk / role).mkdir()
            (deployment.directory / f"data/{role}{machine_id}").symlink_to(disk / role)
    assert deployment.start_machines("--bootstrap")
    exited_ids = set()

    def try_write(volume, sql="INSERT INTO photo VALUES (randomblob(1024000))"):
        return deployment.run_client("sql", volume, sql, "--remote", "--timeout=3s").returncode == 0

    def fill_volume(volume):
        while try_write(volume):
            pass

    def restart_exited_machines():
        for machine_id, process in list(deployment.processes.items()):
            if process.poll() is not None:
                exited_ids.add(machine_id)
                deployment.start_machine(machine_id)

    def is_writable():
        restart_exited_machines()
        return try_write(VOLUMES[-1], "INSERT INTO photo VALUES (1)")

    for volume in VOLUMES:
        deployment.run_client("volume", "create", volume, check=True)
        assert try_write(volume, "CREATE TABLE photo(body)")
    with ThreadPoolExecutor(len(VOLUMES)) as executor:
        list(executor.map(fill_volume, VOLUMES))
    restart_exited_machines()
    time.sleep(2)
    for volume in VOLUMES[:2]:
        deployment.run_client("volume", "delete", volume, "--purge", "--timeout=5s")
    for disk in disks if are_disks_enlarged else []:
        subprocess.run(["mount", "-o", f"remount,size={2 * DISK_MIB}m", disk], check=True)
    has_resumed = wait_until(is_writable, 15)
    free_mib = [it.f_bavail * it.f_frsize >> 20 for it in map(os.statvfs, disks)]
    log_mib = sum(path.stat().st_size for path in (disks[0] / "node/log").iterdir()) >> 20
    check_result(name, has_resumed, f"{has_resumed=}, {free_mib=}, {log_mib=}, {exited_ids=}")
    deployment.kill_machines()
    subprocess.run(["umount", "--lazy", *disks], check=True)


run_scenario("control: the disks are also enlarged", are_disks_enlarged=True)
run_scenario("two volumes are purged", are_disks_enlarged=False)
exit_with_status()
