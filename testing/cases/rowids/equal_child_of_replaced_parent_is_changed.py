"""Input: K201 with a surrogate key: step(id INTEGER PRIMARY KEY, job_id, number). An offline device
completes Baker's step, or adds a photo to it. Meanwhile Baker's job is deleted with its step, and
Clark's job and its first step receive their rowids.
Expected: a refusal, since the step's job_id names a replaced row (P8.1, P8.2, W10). The two steps
have equal values, which is P8.2's limit, but their jobs differ, so the replacement is detectable.
bb9feb3 and cc8123e: the write commits on Clark's step.
"""

from support import Cluster, exit_with_status
from support.sql import check_committed_rows

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer);
    CREATE TABLE step(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE, number,
        is_done DEFAULT 0, UNIQUE (job_id, number));
    CREATE TABLE photo(step_id REFERENCES step, name);
    INSERT INTO job VALUES (1, 'Adams'), (2, 'Baker');
    INSERT INTO step(job_id, number) VALUES (1, 1), (2, 1);"""
INSERT_SQL = """INSERT INTO job(customer) VALUES ('Clark');
    INSERT INTO step(job_id, number) VALUES (last_insert_rowid(), 1)"""
REUSE_SQL = f"DELETE FROM job WHERE id = 2; {INSERT_SQL}"
QUERY = """SELECT customer, is_done, name FROM job JOIN step ON job_id = job.id
    LEFT JOIN photo ON step_id = step.id WHERE is_done OR name NOTNULL"""

cluster = Cluster()
for sql in (
    "UPDATE step SET is_done = 1 WHERE job_id = 2 AND number = 1",
    "INSERT INTO photo VALUES (2, 'for Baker')",
):
    check_committed_rows(cluster, f"control: {sql}", SETUP_SQL, [sql], QUERY, INSERT_SQL)
    cluster.check_seen_rows(sql, SETUP_SQL, [sql], QUERY, REUSE_SQL)
exit_with_status()
