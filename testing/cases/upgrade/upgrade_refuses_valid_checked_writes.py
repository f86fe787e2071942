"""Input: release 0.1.0 queues one `checked` write, and no other device writes.
- trigger_time_zone: a trigger converts a date in 30 days with 'localtime'.
- sequential_table: the volume declares a sequential table, as step 1 of the upgrade says. The write
  deletes a job, which cascades to a child whose primary key contains the job's id.
Expected: each write commits at the first sync after the upgrade (F4), as it does under 0.1.0.
Fault: the first is a final SqlError, also when forced (K241 remains): complete_time_zones in
replica/src/version1.rs stores only the current offset. The second conflicts with ParentReplaced:
crates/executor/src/run/parents.rs, has_reuse, takes the parent that the write has deleted for a reused one.
"""

from support import check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, due);
    CREATE TABLE step(job_id INT REFERENCES job ON DELETE CASCADE, n INT, PRIMARY KEY(job_id, n));
    CREATE TABLE reminder(day);
    CREATE TRIGGER add_reminder AFTER UPDATE ON job
        BEGIN INSERT INTO reminder VALUES (date(new.due, 'localtime')); END;
    INSERT INTO job VALUES (1, NULL);
    INSERT INTO step VALUES (1, 1);"""
SEQUENTIAL_SQL = """
    CREATE TABLE ticket(id INTEGER PRIMARY KEY);
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('ticket');"""
UPDATE_SQL = "UPDATE job SET due = datetime('now', '+{} days') WHERE id = 1"
DELETE_SQL = "DELETE FROM job WHERE id = 1"
WRITES = {
    "control-current_time": QueuedWrite(SETUP_SQL, "checked", UPDATE_SQL.format(0)),
    "control-no_sequential_table": QueuedWrite(SETUP_SQL, "checked", DELETE_SQL),
    "trigger_time_zone": QueuedWrite(SETUP_SQL, "checked", UPDATE_SQL.format(30)),
    "sequential_table": QueuedWrite(SETUP_SQL + SEQUENTIAL_SQL, "checked", DELETE_SQL),
}

for volume, replica in upgrade_with_writes("0.1.0", WRITES).items():
    report = replica.sync()
    errors = [str(write.error) for write in report.conflicts]
    check_result(f"{volume.replace('-', ': ')}: the write commits", report.committed, errors)
exit_with_status()
