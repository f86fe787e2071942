"""Input: offline, a device inserts a 200 KB photo with background=True. Its next write deletes or
updates jobs through a join with `photo` that has USING or NATURAL. No other device writes.
Expected: the second write queries the first one's table, so they commit in order (P7.4, C12).
Fault: SQLite's authorizer reports no read of a USING column, so the second write overtakes the
first. In `script` mode both are acknowledged, and the photographed job stays open.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(job_id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE photo(photo_id INTEGER PRIMARY KEY, job_id INT, content BLOB);
    INSERT INTO job VALUES (1, 'open'), (2, 'open'), (3, 'open');
    INSERT INTO photo VALUES (1, 1, x'00');"""
QUERY = "SELECT * FROM job"

cluster = Cluster()


def check_write_order(name: str, join: str, mode: str, is_background: bool = True) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    insert = "INSERT INTO photo(job_id, content) VALUES (2, ?)"
    device.execute(insert, (os.urandom(200_000),), mode=mode, background=is_background)
    update = f"UPDATE job SET status = 'done' WHERE job_id IN (SELECT job.job_id FROM job {join})"
    device.execute(update, mode=mode)
    seen_rows = device.query(QUERY).rows
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, QUERY)
    actual = f"seen {seen_rows}, committed {rows}, refusals {refusals}"
    check_result(f"{name}, {mode}", rows == seen_rows and not refusals, actual)


for write_mode in ("script", "checked"):
    check_write_order("control: ON", "JOIN photo ON photo.job_id = job.job_id", write_mode)
    check_write_order("control: no background", "JOIN photo USING (job_id)", write_mode, False)
    check_write_order("USING", "JOIN photo USING (job_id)", write_mode)
    check_write_order("NATURAL", "NATURAL JOIN photo", write_mode)
exit_with_status()
