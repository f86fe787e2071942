"""Input: an offline device queues a note for job 2. Another device adds the note's foreign key,
deletes job 2, and inserts a job that reuses its rowid.
Expected: (W10, K62) the note is refused.
Fault: it commits under the other customer's job.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer);
    CREATE TABLE note(job_id, body);
    INSERT INTO job VALUES (1, 'Adams'), (2, 'Baker');"""
MIGRATION_SQL = "DROP TABLE note; CREATE TABLE note(job_id REFERENCES job, body);"
REUSE_SQL = "DELETE FROM job WHERE id = 2; INSERT INTO job(customer) VALUES ('Clark')"
INSERT_SQL = "INSERT INTO note(job_id, body) VALUES (2, 'for Baker')"
QUERY = "SELECT customer, body FROM note JOIN job ON job.id = job_id"
cluster = Cluster()
for name, setup_sql, concurrent_sql in (
    ("control: existing foreign key", SETUP_SQL + MIGRATION_SQL, REUSE_SQL),
    ("foreign key added later", SETUP_SQL, MIGRATION_SQL + REUSE_SQL),
):
    race = cluster.run_race(setup_sql, [INSERT_SQL], QUERY, concurrent_sql)
    check_result(name, race.refusals and not race.committed_rows, race)
exit_with_status()
