"""Input: a replica's first committed insert adds a job. A job with a lower id and one with a higher
id were deleted before. Two devices then assign different columns of the new job.
Expected: both commit, since no other row ever had that rowid (W9).
cc8123e: the second gets a Conflict. bb9feb3 commits it.
"""

import time

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer, status);
    INSERT INTO job VALUES (1, 'Adams', 'open');"""
INSERT_SQL = "INSERT INTO job(customer, status) VALUES ('Baker', 'open')"

cluster = Cluster()
for name, has_earlier_insert in (("control: a later insert", True), ("the first insert", False)):
    volume = cluster.create_volume(SETUP_SQL)
    device, office = (cluster.open_resident_replica(volume) for _ in range(2))
    if has_earlier_insert:
        device.execute(INSERT_SQL, mode="checked")
    device.set_offline(True)
    job_id = device.execute(INSERT_SQL).last_insert_rowid
    time.sleep(3)  # Rowids increase with the clock.
    other_id = office.execute(INSERT_SQL, mode="checked").last_insert_rowid
    assert other_id > job_id
    office.execute("DELETE FROM job WHERE id IN (1, ?)", (other_id,), mode="checked")
    device.set_offline(False)
    device.execute(INSERT_SQL, mode="checked")  # Uploads the outbox without a sync.
    office.sync()
    office.execute("UPDATE job SET status = 'assigned' WHERE id = ?", (job_id,))
    sql = "UPDATE job SET customer = 'Clark' WHERE id = ?"
    _, error = capture_error(device.execute, sql, (job_id,), mode="checked")
    check_result(name, not error, repr(error))
exit_with_status()
