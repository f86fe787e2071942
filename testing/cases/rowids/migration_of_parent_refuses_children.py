"""Input: a note for job 2 is queued. A migration then drops or renames a column of `job` that the
note does not use, and includes a DROP TABLE, as every table rebuild does. No job is replaced.
Expected: the note commits (W10; K62: "a rebuilt or renamed table causes no conflict").
cc8123e: it is refused as ParentReplaced, like every queued child of that table. bb9feb3 commits it.
"""

from support import Cluster, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer, fax);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job, body);
    INSERT INTO job VALUES (1, 'Adams', NULL), (2, 'Baker', NULL);"""
WRITES = ["INSERT INTO note(job_id, body) VALUES (2, 'for Baker')"]
REBUILD_SQL = """
    CREATE TABLE new_job(id INTEGER PRIMARY KEY, {});
    INSERT INTO new_job SELECT id, {} FROM job;
    DROP TABLE job;
    ALTER TABLE new_job RENAME TO job"""

cluster = Cluster()
for name, new_columns, old_columns in (
    ("control: the same columns", "customer, fax", "customer, fax"),
    ("a dropped column", "customer", "customer"),
    ("a renamed column", "customer, fax_number", "customer, fax"),
):
    migration_sql = REBUILD_SQL.format(new_columns, old_columns)
    cluster.check_no_refusal(name, SETUP_SQL, WRITES, None, migration_sql)
exit_with_status()
