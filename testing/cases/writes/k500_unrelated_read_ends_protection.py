"""Input: a device reads a job. Another device cancels it, and a sync with the device's own writes brings that commit. The
device reads another table, or nothing in the control. It then updates the job without a read token.
Expected (P8): a refusal, since the device has never read the new status.
Fault: any read counts as a read of the whole snapshot, so the update overwrites that status.
"""

import itertools

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(status);
    CREATE TABLE note(body);
    INSERT INTO job VALUES ('open');"""

cluster = Cluster("--shards", 1)
for has_read, mode in itertools.product((False, True), ("checked", "strict")):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.query("SELECT status FROM job")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled'")
    for _ in range(40):  # Every 17th write carries a sync.
        device.execute("INSERT INTO note VALUES (1)", mode="script")
    if has_read:
        device.query("SELECT count(*) FROM note")
    _, error = capture_error(device.execute, "UPDATE job SET status = 'done'", mode=mode)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    name = f"{'an unrelated read' if has_read else 'control: no read'} ({mode})"
    check_result(name, error and rows == [("cancelled",)], (error, rows))
exit_with_status()
