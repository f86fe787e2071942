"""P8.2: release 0.3.0 queues an edit of job 2. Another device replaces that job by an equal one,
before the upgrade, after it, or with the delete before it and the insert after it.

Expected: the edit is refused. It commits if only another job is replaced, and another column changes.
"""

import tempfile

import lazypage
from support import check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status, due_day);
    INSERT INTO job(status) VALUES ('open'), ('open')"""
DELETE_SQL = "UPDATE job SET due_day = 7 WHERE id = 1; DELETE FROM job WHERE id = 2;"
INSERT_SQL = "INSERT INTO job(status) VALUES ('open');"
# The other device's SQL before and after the upgrade.
SCHEDULES = {
    "before": (DELETE_SQL + INSERT_SQL, "PRAGMA user_version = 1"),
    "across": (DELETE_SQL, INSERT_SQL),
    "after": ("", DELETE_SQL + INSERT_SQL),
}
WRITES = {
    f"{name}-{job_id}": QueuedWrite(
        SETUP_SQL, "checked", f"UPDATE job SET status = 'done' WHERE id = {job_id}", earlier_sql
    )
    for name, (earlier_sql, _) in SCHEDULES.items()
    for job_id in (1, 2)
}

for volume, replica in upgrade_with_writes("0.3.0", WRITES).items():
    name, job_id = volume.split("-")
    with lazypage.Client().open_replica(volume, tempfile.mkdtemp()) as office:
        office.sync()
        office.execute(SCHEDULES[name][1], mode="strict")
    actual = (
        len(replica.sync().conflicts),
        replica.query("SELECT id FROM job WHERE status = 'done'").rows,
    )
    check_result(
        f"{name} the upgrade: job {job_id}",
        actual == ((0, [(1,)]) if job_id == "1" else (1, [])),
        actual,
    )
exit_with_status()
