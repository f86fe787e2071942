"""Input: offline, device_a copies a job with INSERT ... SELECT, or stores a 5 MiB photo with a guarded
UPDATE. device_b changes the status that the WHERE clause tests. device_a keeps mine.
Expected: what device_a wrote and saw commits, and the outbox ends empty (W20, P7.2, P9.1). For the
5 MiB photo, the resolution may instead fail with InvalidArgument and keep the write (W21).
bb9feb3: the statement runs again and matches nothing. The outbox ends empty, without an error, and
the row or photo is lost. When a job is moved to an archive, its DELETE is kept and its INSERT is not.
"""

import os

from support import Cluster, check_result, exit_with_status
from support.device import run_resolution

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, report, photo);
    INSERT INTO job VALUES (1, 'done', 'replaced the pump', NULL);
    CREATE TABLE archive(id INTEGER PRIMARY KEY, job_id, report);"""
MOVE_SQL = """INSERT INTO archive SELECT {}, id, report FROM job WHERE status = 'done';
    DELETE FROM job WHERE status = 'done'"""
PHOTO_SQL = "UPDATE job SET photo = ? WHERE id = 1 AND status = 'done'"
cluster = Cluster()


def check_own_write(name, own_write, query, allows_failure=False):
    other_sql = "UPDATE job SET status = 'billed'"
    volume, _, outcome = run_resolution(cluster, SETUP_SQL, [own_write], other_sql, "mine")
    rows = cluster.read_committed_rows(volume, query)
    is_correct = (rows and outcome.is_complete) or (allows_failure and outcome.is_invalid_argument)
    check_result(name, is_correct, f"rows {rows}, {outcome}")


REPORT_QUERY = "SELECT report FROM archive"
PHOTO_QUERY = "SELECT length(photo) FROM job WHERE photo IS NOT NULL"
check_own_write("control: the archive row has an explicit id", MOVE_SQL.format("id"), REPORT_QUERY)
check_own_write("control: a photo of 1 MiB", (PHOTO_SQL, (os.urandom(1 << 20),)), PHOTO_QUERY)
check_own_write("the archive row has an assigned id", MOVE_SQL.format("NULL"), REPORT_QUERY)
check_own_write(
    "a photo of 5 MiB", (PHOTO_SQL, (os.urandom(5 << 20),)), PHOTO_QUERY, allows_failure=True
)
exit_with_status()
