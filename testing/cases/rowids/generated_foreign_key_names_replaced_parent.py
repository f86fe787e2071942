"""Input: a note's foreign key is a generated column, taken from its JSON document. An offline device
inserts a note for job 1. Meanwhile job 1 is deleted, and SQLite gives rowid 1 to a new job.
Expected: the note is refused, because its foreign key names a reused rowid (W10). If job 1 is
unchanged (control), the note commits.
bb9feb3: it commits under the other customer's job.
"""

from support import Cluster, exit_with_status
from support.sql import check_committed_rows

CASES = {
    "control, ordinary column": "job_id DEFAULT 1 REFERENCES job",
    "stored column": "job_id AS (document ->> 'job') STORED REFERENCES job",
    "virtual column": "job_id AS (document ->> 'job') VIRTUAL REFERENCES job",
}
INSERT_SQL = "INSERT INTO job(customer) VALUES ('Baker')"

cluster = Cluster()
for name, column in CASES.items():
    race_arguments = (
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, customer); INSERT INTO job VALUES (1, 'Adams');
        CREATE TABLE note(document, {column});""",
        ["INSERT INTO note(document) VALUES (json_object('job', 1))"],
        "SELECT customer, document FROM note JOIN job ON job.id = job_id",
    )
    cluster.check_seen_rows(name, *race_arguments, f"DELETE FROM job; {INSERT_SQL}")
    check_committed_rows(
        cluster, f"control, unchanged parent, {column}", *race_arguments, INSERT_SQL
    )
exit_with_status()
