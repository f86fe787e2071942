"""K12.
Input: an offline COMMIT of the extension is refused as stale, and resolved with `mine`.
(a) It adds a visit after reading that the job is open, and another device cancels the job.
(b) It inserts a job and a `job_detail` row with the same id; another device inserts a job.
(c) As (b), with an undeclared reference in `visit.job_id`. The resolution is refused, and then forced.
Expected: (P8.1, C34) the write stays refused, or its rows belong to the job that it saw or inserted.
(a) and (c) are documented limits of C33 and C34, so they are only printed.
bb9feb3: (a) the visit commits; in (b) and (c) the row is attached to the other device's job.
"""

import json

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

INSERT_JOB = "INSERT INTO job(status) VALUES ('{}')"
cluster = Cluster("--shards", 1)


def run_scenario(offline_sql, concurrent_sql, query, reference="", is_forced=False):
    volume = cluster.create_volume(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (500, 'open');
        CREATE TABLE job_detail(id INTEGER PRIMARY KEY {reference}, note);
        CREATE TABLE visit(id INTEGER PRIMARY KEY, job_id)"""
    )
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("PRAGMA integrity_check").fetchall()
    connection.execute("SELECT lazypage_set_offline(1)").fetchall()
    connection.executescript(f"BEGIN; {offline_sql}; COMMIT")
    cluster.open_replica(volume).execute(concurrent_sql, mode="strict")
    connection.executescript("SELECT lazypage_set_offline(0); SELECT lazypage_sync()")
    (conflict,) = json.loads(connection.execute("SELECT lazypage_conflicts()").fetchall()[0][0])
    if is_forced:
        sql = f"SELECT lazypage_retry('{conflict['transaction_id']}', 1)"
    else:
        sql = f"SELECT lazypage_resolve('{conflict['token']}', 'mine')"
    capture_error(connection.executescript, sql)
    connection.executescript("SELECT lazypage_sync()")
    return cluster.read_committed_rows(volume, query)


detail_scenario = (
    INSERT_JOB.format("mine") + "; INSERT INTO job_detail VALUES (last_insert_rowid(), 'my note')",
    INSERT_JOB.format("theirs"),
    "SELECT status, note FROM job JOIN job_detail USING (id)",
)
rows = run_scenario(*detail_scenario, reference="REFERENCES job")
check_result("control: a declared foreign key", rows == [("mine", "my note")], rows)
rows = run_scenario(*detail_scenario)
check_result("(b) a table that shares the id", rows in ([], [("mine", "my note")]), rows)

VISIT_QUERY = "SELECT status FROM job JOIN visit ON job_id = job.id"
visit_sql = "INSERT INTO visit(job_id) SELECT id FROM job WHERE status = 'open'"
print("limit (a):", run_scenario(visit_sql, "UPDATE job SET status = 'cancelled'", VISIT_QUERY))
visit_sql = INSERT_JOB.format("mine") + "; INSERT INTO visit(job_id) VALUES (last_insert_rowid())"
print(
    "limit (c):", run_scenario(visit_sql, INSERT_JOB.format("theirs"), VISIT_QUERY, is_forced=True)
)
exit_with_status()
