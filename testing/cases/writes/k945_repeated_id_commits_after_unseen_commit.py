"""Input: a device reads a job. Another device changes it, and a sync with the device's own writes brings that
commit. The device then updates the job with a supplied id, and repeats that call.
Expected (P2): both calls get `Conflict`, and the other device's value stays.
Fault: only the device has refused the first call, so its id has no outcome, and the repetition commits.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE note(body);
    INSERT INTO job VALUES (1, 'open');"""

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(SETUP_SQL)
tablet = cluster.open_resident_replica(volume)
tablet.query("SELECT status FROM job WHERE id = 1")
cluster.client.execute_remote(volume, "UPDATE job SET status = 'cancelled' WHERE id = 1")
for _ in range(40):  # Every 17th write carries a sync.
    tablet.execute("INSERT INTO note VALUES (1)", mode="script")
transaction_id = str(uuid.uuid4())
for name in ("the first call", "the repetition"):
    sql = "UPDATE job SET status = 'done' WHERE id = 1"
    _, error = capture_error(tablet.execute, sql, mode="checked", transaction_id=transaction_id)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    check_result(
        name, error and error.kind == "Conflict" and rows == [("cancelled",)], (error, rows)
    )
exit_with_status()
