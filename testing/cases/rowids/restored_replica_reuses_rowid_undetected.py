"""Input: a replica inserts 5,000 rows, so its rowids run minutes ahead of the clock, and is backed up.
It inserts the job Adams, which an offline device marks as done. The job is deleted. The backup is
restored into the replica's directory, and the replica syncs and inserts the job Baker.
Expected: the offline UPDATE conflicts, since its row was deleted, even if the rowid is reused (P8.2).
bb9feb3: Baker gets the rowid of Adams, and the UPDATE marks Baker as done without a conflict.
"""

import shutil

from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    exit_with_status,
    upload_outbox,
)

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, customer, status); CREATE TABLE reading(n);"


def run_checked(volume, directory, sql):
    with cluster.client.open_replica(volume, directory) as replica:
        replica.sync()
        replica.query("PRAGMA integrity_check")
        return replica.execute(sql, mode="checked").last_insert_rowid


cluster = Cluster()
for name, is_restored in (("control, no restore", False), ("restored", True)):
    volume, directory, backup = (
        cluster.create_volume(SETUP_SQL),
        cluster.create_path(),
        cluster.create_path(),
    )
    run_checked(volume, directory, f"{build_series(5000)} INSERT INTO reading SELECT n FROM series")
    shutil.copytree(directory, backup)
    rowid = run_checked(volume, directory, "INSERT INTO job VALUES (NULL, 'Adams', 'open')")
    offline_device = cluster.open_resident_replica(volume)
    offline_device.set_offline(True)
    offline_device.execute("UPDATE job SET status = 'done' WHERE id = ?", (rowid,))
    cluster.open_replica(volume).execute("DELETE FROM job WHERE id = ?", (rowid,))
    if is_restored:
        for path in directory.iterdir():
            path.unlink()
        shutil.copytree(backup, directory, dirs_exist_ok=True)
    capture_error(run_checked, volume, directory, "INSERT INTO job VALUES (NULL, 'Baker', 'open')")
    refusals = upload_outbox(offline_device)
    rows = cluster.read_committed_rows(volume, "SELECT customer, status FROM job")
    check_result(
        name, refusals and ("Baker", "done") not in rows, f"{rows}, {len(refusals)} refusals"
    )
exit_with_status()
