"""K650.
Input: an export of LSN 2 is suspended halfway. All nodes lose power, and restart from disk images
that end at LSN 1. Another commit becomes LSN 2, and the export continues.
Expected: the export fails with `VolumeRecreated`, or its file equals one snapshot (B3, P1.4).
Fault: it exits with 0, and its file has rows of both commits. `read_page_range` names the snapshot
by volume id and LSN, and ignores the hash in each reply.
"""

import contextlib
import shutil
import signal
import sqlite3
import subprocess
import time
from pathlib import Path

from support import (
    EXECUTABLE,
    build_series,
    check_result,
    cleanup_stack,
    exit_with_status,
    start_s3_mock,
)
from support.manual_cluster import NODE_IDS, ServeCluster

# A row fills one page, and an export reads 64 pages with each request.
ROW_COUNT, SUSPENSION_BYTES = 3000, 16 << 20
EXIT_RECREATED = 4


def import_jobs(cluster):
    path = cluster.directory / "jobs.db"
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(
            f"""PRAGMA page_size = 65536;
            CREATE TABLE job(id INTEGER PRIMARY KEY, status, photo);
            {build_series(ROW_COUNT)} INSERT INTO job SELECT n, 'old', zeroblob(60000) FROM series"""
        )
    assert cluster.run_client("import", path, "jobs", timeout=30).returncode == 0
    path.unlink()


def set_status(cluster, status):
    sql = f"""{build_series(ROW_COUNT // 100)}
        UPDATE job SET status = '{status}' WHERE id IN (SELECT n * 100 - 50 FROM series)"""
    result = cluster.run_client("sql", "jobs", sql, "--remote", timeout=30)
    assert result.returncode == 0, result


def start_suspended_export(cluster, path):
    flags = ("--config", cluster.directory / "client.toml", "--timeout=90s")
    process = subprocess.Popen([EXECUTABLE, "export", "jobs", path, *flags])
    cleanup_stack.callback(process.kill)
    while True:
        process.send_signal(signal.SIGSTOP)
        assert process.poll() is None, "the export has ended before its suspension"
        if int(Path(f"/proc/{process.pid}/io").read_text().split()[3]) >= SUSPENSION_BYTES:
            return process
        time.sleep(0.005)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.002)


def run_scenario(uses_older_disks):
    """Returns the export's exit code, and the row count of each changed status in its file."""
    cluster = ServeCluster(start_s3_mock())
    cluster.start_nodes(flags=["--bootstrap"])
    assert cluster.wait_until_ready()
    import_jobs(cluster)
    assert cluster.run_client("gc", "jobs").returncode == 0
    # The restart defers deletes, so the checkpoint of the images remains.
    cluster.kill_nodes()
    shutil.copytree(cluster.directory / "data", images := cluster.directory / "images")
    cluster.start_nodes()
    set_status(cluster, "one")
    process = start_suspended_export(cluster, path := cluster.directory / "export.db")
    cluster.kill_nodes()
    for node_id in NODE_IDS if uses_older_disks else ():
        shutil.rmtree(cluster.get_disk(node_id))
        (images / f"node{node_id}").rename(cluster.get_disk(node_id))
    cluster.start_nodes()
    set_status(cluster, "two")
    assert cluster.get_volume_info()["lsn"] == (2 if uses_older_disks else 3)
    process.send_signal(signal.SIGCONT)
    exit_code = process.wait()
    cluster.kill_nodes()
    if exit_code:
        return exit_code, {}
    with contextlib.closing(sqlite3.connect(path)) as connection:
        sql = "SELECT status, count(*) FROM job WHERE status != 'old' GROUP BY status"
        row_counts = dict(connection.execute(sql))
    path.unlink()
    return exit_code, row_counts


result = run_scenario(uses_older_disks=False)
assert result == (0, {"one": 30}), f"the control has failed: {result}"
check_result("control: the nodes restart from their current disks", True, result)
result = run_scenario(uses_older_disks=True)
is_correct = result in ((EXIT_RECREATED, {}), (0, {"one": 30}), (0, {"two": 30}))
check_result("the nodes restart from older disks", is_correct, result)
exit_with_status()
