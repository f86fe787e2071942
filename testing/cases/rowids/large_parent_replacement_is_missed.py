"""Input: each job starts with the same blank form of 9 KB, in a column before the customer's name. An
offline device inserts a note for job 1. Meanwhile job 1 is deleted, and a new job gets rowid 1.
Expected: the note is refused, because its foreign key names a reused rowid (W10). If job 1 is
unchanged (control), the note commits.
bb9feb3: it commits under the other customer's job, since the two rows have the same size and differ
only in their overflow pages.
"""

from support import Cluster, exit_with_status
from support.sql import check_committed_rows

cluster = Cluster()
for name, form_bytes in (("control, a small form", 100), ("a large form", 9000)):
    insert_sql = f"INSERT INTO job(form, customer) VALUES (zeroblob({form_bytes}), '{{}}')"
    race_arguments = (
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, form, customer);
        CREATE TABLE note(job_id REFERENCES job, body); {insert_sql.format("Adams")};""",
        ["INSERT INTO note VALUES (1, 'for Adams')"],
        "SELECT customer, body FROM note JOIN job ON job.id = job_id",
    )
    other_sql = insert_sql.format("Baker")
    cluster.check_seen_rows(name, *race_arguments, f"DELETE FROM job; {other_sql}")
    check_committed_rows(
        cluster, f"control, unchanged parent, {form_bytes=}", *race_arguments, other_sql
    )
exit_with_status()
