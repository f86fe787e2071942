"""Input: release 0.2.0 queues one write, and another device commits. All programs are upgraded
before the first sync. The application keeps mine for the first conflict, if there is one.
- replaced_parent: an extension COMMIT adds a note to job 2; the other device replaces that job.
- reused_key: a `checked` write ticks step (2, 1); the other device replaces job 2 and its step.
Expected: the other device's data is unchanged, unless a conflict has listed it (W9, W10, P8.2).
Fault: check_parents took a missing expectation for a foreign key that was added later, so the note
and the tick committed for another customer with no listed row.
"""

from support import capture_error, check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer, status);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE);
    CREATE TABLE step(job_id INT REFERENCES job ON DELETE CASCADE, n INT, is_done,
        PRIMARY KEY(job_id, n));
    INSERT INTO job VALUES (1, 'Ames', 'open'), (2, 'Bell', 'open');
    INSERT INTO step VALUES (1, 1, 0), (2, 1, 0);
    ALTER TABLE job ADD COLUMN tag TEXT DEFAULT 'none';"""
REPLACE_SQL = """DELETE FROM job WHERE id = 2; INSERT INTO job(customer) VALUES ('Cole');
    INSERT INTO step VALUES (last_insert_rowid(), 1, 0)"""
# The mode, the queued SQL, the concurrent SQL, and a query that returns the damaged rows.
VARIANTS = {
    "replaced_parent": (
        "extension",
        "INSERT INTO note(job_id) VALUES ({})",
        REPLACE_SQL,
        "SELECT * FROM note JOIN job ON job.id = job_id WHERE customer = 'Cole'",
    ),
    "reused_key": (
        "checked",
        "UPDATE step SET is_done = 1 WHERE job_id = {} AND n = 1",
        REPLACE_SQL,
        "SELECT * FROM step JOIN job ON id = job_id WHERE customer = 'Cole' AND is_done",
    ),
}
WRITES = {
    prefix + name: QueuedWrite(SETUP_SQL, mode, sql.format(job_id), concurrent_sql)
    for prefix, job_id in (("control-", 1), ("", 2))
    for name, (mode, sql, concurrent_sql, _) in VARIANTS.items()
}

for volume, replica in upgrade_with_writes("0.2.0", WRITES).items():
    replica.sync()
    listed_columns = []
    for conflict in replica.list_conflicts():
        listed_columns += [column.name for row in conflict.rows for column in row.columns]
        capture_error(replica.resolve_conflict, conflict, "mine")
    replica.sync()
    damaged_rows = replica.query(VARIANTS[volume.removeprefix("control-")][3]).rows
    is_listed = volume == "reused_key" and "customer" in listed_columns
    if volume.startswith("control"):
        check_result(f"control: {volume} commits", not replica.list_outbox(), replica.list_outbox())
    check_result(
        volume.replace("-", ": "), is_listed or not damaged_rows, (damaged_rows, listed_columns)
    )
exit_with_status()
