"""K275. Input: release 0.2.0 queues an extension COMMIT that sets `status`, and another device sets the
added column `tag`. After the upgrade, the application keeps mine.
Expected: (W9) `tag` keeps the other device's value.
Fault: the stored SQL assigns the default to `tag`, so the conflict lists it, and `mine` resets it.
"""

from support import check_result, exit_with_status
from support_upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'), (2, 'open'); ALTER TABLE job ADD COLUMN tag DEFAULT 'none'"""
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = {}"
TAG_SQL = "UPDATE job SET tag = 'urgent' WHERE id = 2"
WRITES = {
    volume: QueuedWrite(SETUP_SQL, "extension", UPDATE_SQL.format(job_id), TAG_SQL)
    for volume, job_id in (("control", 1), ("same_row", 2))
}

for volume, replica in upgrade_with_writes("0.2.0", WRITES).items():
    replica.sync()
    replica.resolve_conflict(replica.list_conflicts()[0], "mine")
    replica.sync()
    rows = replica.query("SELECT sum(status = 'done'), sum(tag = 'urgent') FROM job").rows
    check_result(volume, rows == [(1, 1)], rows)
exit_with_status()
