"""Input: release 0.3.0 queues extension COMMITs with triggers, and marks their roles in SQL comments.
Expected: (W20) after the upgrade, `theirs` omits a row with its effect. `mine` is refused for a total
that a trigger has computed, and a supplied total commits.
"""

from support import capture_error, check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """CREATE TABLE line(id INTEGER PRIMARY KEY, amount, status);
    CREATE TABLE invoice(id INTEGER PRIMARY KEY, total); CREATE TABLE audit(line_id, status);
    INSERT INTO line VALUES (11, 0, 'open'), (12, 0, 'open'); INSERT INTO invoice VALUES (1, 0);
    CREATE TRIGGER add_amount AFTER UPDATE OF amount ON line
    BEGIN UPDATE invoice SET total = total + new.amount WHERE id = 1; END;
    CREATE TRIGGER log_status AFTER UPDATE OF status ON line
    BEGIN INSERT INTO audit VALUES (new.id, new.status); END"""
AMOUNT_SQL = "UPDATE line SET amount = {} WHERE id = {}"
CANCEL_SQL = "UPDATE line SET status = 'cancelled' WHERE id = 11"
WRITES = {
    "audit": QueuedWrite(SETUP_SQL, "extension", "UPDATE line SET status = 'done'", CANCEL_SQL),
    "total": QueuedWrite(
        SETUP_SQL, "extension", AMOUNT_SQL.format(50, 11), AMOUNT_SQL.format(70, 12)
    ),
}

replicas = upgrade_with_writes("0.3.0", WRITES)
for volume, resolution, query, expected_rows in (
    ("audit", "theirs", "SELECT * FROM audit ORDER BY 1", [(11, "cancelled"), (12, "done")]),
    ("total", {"total": 120}, "SELECT total FROM invoice", [(120,)]),
):
    replica = replicas[volume]
    replica.sync()
    (conflict,) = replica.list_conflicts()
    if volume == "total":
        _, error = capture_error(replica.resolve_conflict, conflict, "mine")
        check_result("mine is refused", error, error)
    replica.resolve_conflict(conflict, resolution)
    replica.sync()
    rows = replica.query(query).rows
    check_result(volume, rows == expected_rows, rows)
exit_with_status()
