"""Input: release 0.1.0 queues one write that changes two jobs. Another device changes one of them.
After the upgrade, the application keeps theirs.
Expected: (W20, K31) the resolution is refused, because the conflict lists no rows. The write stays.
Fault: the whole write is discarded, with its change of the other job.
"""

from support import capture_error, check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open'), (2, 'open')"""
OTHER_SQL = "UPDATE job SET status = 'cancelled' WHERE id = 2"
WRITES = {
    mode: QueuedWrite(SETUP_SQL, mode, "UPDATE job SET status = 'done'", OTHER_SQL)
    for mode in ("checked", "strict")
}

for mode, replica in upgrade_with_writes("0.1.0", WRITES).items():
    errors = []
    for _ in range(3):
        replica.sync()
        conflicts = replica.list_conflicts()
        errors += [capture_error(replica.resolve_conflict, each, "theirs")[1] for each in conflicts]
    is_applied = replica.query("SELECT status FROM job WHERE id = 1").rows == [("done",)]
    check_result(mode, is_applied or (errors[-1] and replica.list_outbox()), errors)
exit_with_status()
